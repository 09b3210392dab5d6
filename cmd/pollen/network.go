package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"path/filepath"
	"strings"

	"pollen.example/pollen/internal/host/daemon"
	"pollen.example/pollen/supervisor"
)

type networkCommand struct {
	Init                networkInitCommand         `cmd:"" help:"Create the root key, the supervisor's key and the public network file."`
	Update              networkUpdateCommand       `cmd:"" help:"Sign a new supervisor address or bootstrap list, which then spreads through the network."`
	CreateSupervisorKey createSupervisorKeyCommand `cmd:"" help:"Create the data directory of a further supervisor, and print its public key."`
	AddSupervisor       addSupervisorCommand       `cmd:"" help:"List a further supervisor, which then shares the work."`
	RemoveSupervisor    removeSupervisorCommand    `cmd:"" help:"Remove a supervisor that is stopped for good."`
	AddRootKey          addRootKeyCommand          `cmd:"" help:"Give a root key to a network that was created without one."`
	ReplaceKey          replaceKeyCommand          `cmd:"" help:"Replace the supervisor's key in three steps."`
	ConfirmNew          confirmNewCommand          `cmd:"" hidden:""`
	AcceptBackup        acceptBackupCommand        `cmd:"" hidden:""`
}

type networkInitCommand struct {
	directoryFlags
	rootKeyFlag
	jsonFlag

	Address      string   `help:"UDP address at which peers reach the supervisor. The default serves this machine only." default:"127.0.0.1:7400"`
	Bootstrap    []string `help:"Reachable peers that new clients ask first." placeholder:"[ID@]HOST:PORT"`
	GroupSize    int      `help:"Slots in a full group, at most 64." default:"${group_size}"`
	GenesisPeers int      `help:"Number of registered peers at which the ring is created." default:"${genesis_peers}"`
	GenesisDepth int      `help:"The ring starts with 2^depth groups." default:"0"`
	Timing       string   `help:"Intervals: production (minutes), local (seconds), or auto for local on loopback." default:"auto" enum:"auto,production,local"`
}

func (c *networkInitCommand) Run() error {
	if c.GroupSize < 1 || c.GenesisPeers < 1 {
		return newUsageError(fmt.Errorf("--group-size is %d and --genesis-peers is %d, minimum is 1", c.GroupSize, c.GenesisPeers))
	}
	address, _ := netip.ParseAddrPort(c.Address)
	isLoopback := address.Addr().IsLoopback() || strings.HasPrefix(c.Address, "localhost:")
	genesis := supervisor.Genesis{
		Address: c.Address, Bootstrap: c.Bootstrap, GroupSize: c.GroupSize, GenesisPeers: c.GenesisPeers, GenesisDepth: c.GenesisDepth,
		LocalTiming: c.Timing == "local" || c.Timing == "auto" && isLoopback, ID: supervisor.GenerateNetworkID(), RootKeyFile: c.RootKey,
	}
	directory, err := locateDataDirectory(c.DataDir, supervisorRole, genesis.ID)
	if err != nil {
		return err
	}
	network, err := supervisor.CreateNetwork(directory, c.Network, genesis)
	if errors.Is(err, supervisor.ErrInvalidGenesis) {
		return newUsageError(err)
	}
	if err != nil {
		return addHint(err, fs.ErrExist, "a network is never overwritten; choose another --network and --data-dir")
	}
	rootKeyFile := cmp.Or(c.RootKey, filepath.Join(directory, supervisor.RootKeyFileName))
	const text = `Created network %s.
  Public file:  %s
  Secret key:   %s (back it up)
  Root key:     %s (keep it offline)
Next, start the supervisor and at least %d peers:
  pollen supervisor --network %[2]q --data-dir %[6]q
  pollen peer --network %[2]q --data-dir DIR
`
	return c.printSaved(map[string]string{"network_id": network.ID(), "network_file": c.Network, "data_dir": directory},
		fmt.Sprintf(text, network.ID(), c.Network, filepath.Join(directory, daemon.SupervisorKeyFileName), rootKeyFile, c.GenesisPeers, directory))
}

// confirmNewCommand and acceptBackupCommand only name their replacements.
type (
	confirmNewCommand   struct{ directoryFlags }
	acceptBackupCommand struct{ directoryFlags }
)

func (*confirmNewCommand) Run() error {
	return newUsageError(errors.New("confirm-new was removed: start the supervisor and the peers, and run " +
		`"pollen ring reset '*' --new-ring"`))
}

func (*acceptBackupCommand) Run() error {
	return newUsageError(errors.New(`accept-backup was removed: run "pollen export" on the restored directories, ` +
		`and then "pollen ring reset" with that archive`))
}
