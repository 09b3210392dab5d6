package cluster

import (
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/coordinator"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/store"
)

func (c *Cluster) startSupervisor(supervisorStore *store.Store) {
	var err error
	c.Supervisor, err = coordinator.New(coordinator.Options{
		Env: c.SupervisorHost, Network: c.loadParameters(), Key: c.SupervisorKey, Store: supervisorStore,
		OnNetworkUpdate: c.getUpdateCallback(),
	})
	require.NoError(c.T, err)
	c.SupervisorHost.SetReceiver(c.Supervisor.Receive)
}

// RestartSupervisor starts a new supervisor process on the disk that the previous one has left.
func (c *Cluster) RestartSupervisor() {
	c.SupervisorHost.Kill()
	c.SupervisorDisk.Crash()
	c.SupervisorHost = c.AddHost("supervisor", c.Parameters.Supervisor.Address)
	c.SupervisorDisk.SetEnv(c.SupervisorHost)
	c.startSupervisor(c.OpenStore(c.SupervisorDisk))
}

// RestartSupervisorWithKey sets SupervisorKey and restarts the supervisor.
func (c *Cluster) RestartSupervisorWithKey(key *identity.Key) {
	c.SupervisorKey = key
	c.RestartSupervisor()
}

// RestoreSupervisor restarts the supervisor on a new disk that holds snapshot.
func (c *Cluster) RestoreSupervisor(snapshot store.Snapshot) {
	c.SupervisorDisk = store.NewMemoryDisk(c.SupervisorHost)
	c.SupervisorDisk.Restore(snapshot)
	c.RestartSupervisor()
}
