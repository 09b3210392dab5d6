package main

import (
	"fmt"

	"pollen.example/pollen/supervisor"
)

// publishStep follows each edit of a network file.
const publishStep = "Take a backup, and restart the supervisor with the new file. It spreads the change if the network has a root key; otherwise distribute the file."

type rootKeyFlag struct {
	RootKey string `help:"The offline key that signs changes of the network file (default: root.key in the data directory)." placeholder:"FILE" type:"path"`
}

// editFlags are those of the commands that change a network file.
type editFlags struct {
	directoryFlags
	rootKeyFlag
}

// editNetwork runs edit, and prints nextStep if it succeeds.
func (f editFlags) editNetwork(edit func(supervisor.NetworkEditor) error, nextStep string) error {
	_, directory, err := f.locate(supervisorRole)
	if err != nil {
		return err
	}
	if err := edit(supervisor.NetworkEditor{NetworkFile: f.Network, DataDirectory: directory, RootKeyFile: f.RootKey}); err != nil {
		return addHint(err, supervisor.ErrNoRootKey, `name its file with --root-key, or give an older network one with "pollen network add-root-key"`)
	}
	return jsonFlag{}.printSaved(nil, fmt.Sprintf("Updated %s. %s\n", f.Network, nextStep))
}

type addRootKeyCommand struct {
	editFlags
}

func (c *addRootKeyCommand) Run() error {
	return c.editNetwork(supervisor.NetworkEditor.AddRootKey, "Move the root key offline, restart the supervisor, and ship the new file with the next release.")
}

type networkUpdateCommand struct {
	editFlags

	Address   string    `help:"New UDP address of the supervisor." placeholder:"HOST:PORT"`
	Bootstrap *[]string `help:"New list of bootstrap peers." placeholder:"[ID@]HOST:PORT"`
}

func (c *networkUpdateCommand) Run() error {
	var bootstrap []string
	if c.Bootstrap != nil {
		bootstrap = append([]string{}, *c.Bootstrap...)
	}
	return c.editNetwork(func(e supervisor.NetworkEditor) error { return e.UpdateHosts(c.Address, bootstrap) }, publishStep)
}

type createSupervisorKeyCommand struct {
	directoryFlags
}

func (c *createSupervisorKeyCommand) Run() error {
	_, directory, err := c.locate(supervisorRole)
	if err != nil {
		return err
	}
	key, err := supervisor.CreateKey(directory)
	if err != nil {
		return err
	}
	return jsonFlag{}.printSaved(nil, fmt.Sprintln(key))
}

type addSupervisorCommand struct {
	editFlags

	Address string `arg:"" help:"The HOST:PORT at which peers reach it."`
	Key     string `arg:"" help:"Its public key, from \"pollen network create-supervisor-key\"."`
}

func (c *addSupervisorCommand) Run() error {
	add := func(e supervisor.NetworkEditor) error { return e.AddSupervisor(c.Address, c.Key) }
	return c.editNetwork(add, "Take a backup, and start the new supervisor with the new file. It spreads the change.")
}

type removeSupervisorCommand struct {
	editFlags

	Supervisor string `arg:"" help:"Its address or key, as in the network file."`
}

func (c *removeSupervisorCommand) Run() error {
	const nextStep = `Keep that supervisor stopped. Take a backup, and restart one of the others with the new file. ` +
		`Once no "pollen ring status" warns of the old key, run "pollen network replace-key retire".`
	return c.editNetwork(func(e supervisor.NetworkEditor) error { return e.RemoveSupervisor(c.Supervisor) }, nextStep)
}

type replaceKeyCommand struct {
	editFlags

	Step string `arg:"" enum:"prepare,activate,retire" help:"prepare (accept a new key), activate (sign with it) or retire (revoke the old key)."`
}

func (c *replaceKeyCommand) Run() error {
	switch c.Step {
	case "prepare":
		return c.editNetwork(supervisor.NetworkEditor.PrepareKey, publishStep+` Run the step "activate" after 10 minutes, or at once if the key is stolen.`)
	case "activate":
		err := c.editNetwork(supervisor.NetworkEditor.ActivateKey, publishStep+` When it is ready, and "pollen ring status" does not warn of the old key, run the step "retire".`)
		return addHint(err, supervisor.ErrNotPrepared, `run the step "prepare" first`)
	default:
		return c.editNetwork(supervisor.NetworkEditor.RetireKeys, publishStep)
	}
}
