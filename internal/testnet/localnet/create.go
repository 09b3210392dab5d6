package localnet

import (
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"

	"pollen.example/pollen/internal/base/fileio"
	"pollen.example/pollen/internal/host/httpapi"
	"pollen.example/pollen/supervisor"
)

const maxBootstrapCount = 32

// createNetwork writes the network file and the data directories, with the root key in the first supervisor's.
// ports holds portsPerProcess ports for each supervisor and then for each peer.
func createNetwork(options Options, ports []*reservedPort) ([]Process, error) {
	genesis := supervisor.Genesis{
		Address: ports[0].address.String(), GroupSize: options.GroupSize, GenesisPeers: options.PeerCount, LocalTiming: true,
		// This depth gives a peer about one slot.
		GenesisDepth: int(max(0, math.Round(math.Log2(float64(options.PeerCount)/float64(options.GroupSize))))),
	}
	processes := []Process{describeProcess(options, RoleSupervisor, RoleSupervisor, ports)}
	for index := 1; index < options.SupervisorCount; index++ {
		processes = append(processes, describeProcess(options, RoleSupervisor, fmt.Sprintf("supervisor-%d", index), ports[index*portsPerProcess:]))
	}
	for index := range options.PeerCount {
		peerPorts := ports[(options.SupervisorCount+index)*portsPerProcess:]
		processes = append(processes, describeProcess(options, RolePeer, fmt.Sprintf("peer-%d", index), peerPorts))
		if index < maxBootstrapCount {
			genesis.Bootstrap = append(genesis.Bootstrap, peerPorts[0].address.String())
		}
	}
	for _, p := range processes {
		if err := writeToken(p); err != nil {
			return nil, err
		}
	}
	editor := supervisor.NetworkEditor{NetworkFile: filepath.Join(options.Directory, NetworkFileName), DataDirectory: processes[0].DataDirectory}
	_, err := supervisor.CreateNetwork(editor.DataDirectory, editor.NetworkFile, genesis)
	for index := 1; index < options.SupervisorCount && err == nil; index++ {
		var key string
		key, err = supervisor.CreateKey(processes[index].DataDirectory)
		if err == nil {
			err = editor.AddSupervisor(ports[index*portsPerProcess].address.String(), key)
		}
	}
	return processes, err
}

// describeProcess returns a process that listens on the first of ports, and serves its HTTP API on
// the second.
func describeProcess(options Options, role, name string, ports []*reservedPort) Process {
	address, apiAddress := ports[0].address, ports[1].address
	dataDirectory := filepath.Join(options.Directory, name)
	return Process{
		Role: role, DataDirectory: dataDirectory, APIURL: "http://" + apiAddress.String(), APIToken: rand.Text(),
		Command: []string{
			options.Executable, role, "--network", filepath.Join(options.Directory, NetworkFileName),
			dataDirectoryFlag, dataDirectory, "--listen", address.String(), "--api-listen", apiAddress.String(),
		},
	}
}

func writeToken(p Process) error {
	return errors.Join(
		os.MkdirAll(p.DataDirectory, fileio.DirectoryMode),
		os.WriteFile(filepath.Join(p.DataDirectory, httpapi.TokenFileName), []byte(p.APIToken+"\n"), fileio.PrivateMode))
}
