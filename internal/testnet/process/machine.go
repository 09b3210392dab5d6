package process

import (
	"fmt"
	"path/filepath"
	"strconv"
	"time"

	"pollen.example/pollen/internal/testnet/driver"
)

// confirmationTimeout is how long a child may take to confirm a pause or to exit after leaving.
const confirmationTimeout = 5 * time.Second

// machine is one driver.ProcessID: a disk and the child that currently runs on it.
type machine struct {
	backend       *Backend
	id            driver.ProcessID
	dataDirectory string
	actions       serialQueue

	// These fields belong to the actions.
	child      *childHandle
	isPaused   bool
	isDiskFull bool
}

func newMachine(backend *Backend, id driver.ProcessID) *machine {
	return &machine{backend: backend, id: id, dataDirectory: filepath.Join(backend.diskDirectory, strconv.Itoa(int(id)))}
}

func (m *machine) reportReply(reply driver.Reply) {
	m.backend.deliver(func() { m.backend.listener.OnReply(m.id, reply) })
}

func (m *machine) reportFailure(err error) {
	if err != nil {
		m.backend.deliver(func() { m.backend.listener.OnFailure(m.id, err) })
	}
}

func (m *machine) start(spec driver.ProcessSpec) (err error) {
	m.kill() // It releases a child that failed.
	m.child, err = m.backend.startChild(&spec, m.reportReply, m.reportFailure)
	if err != nil {
		return fmt.Errorf("start process %d: %w", m.id, err)
	}
	parameters := m.backend.template
	parameters.Spec, parameters.DataDirectory, parameters.IsDiskFull = spec, m.dataDirectory, m.isDiskFull
	m.isDiskFull = false
	m.child.write(&parameters)
	return nil
}

func (m *machine) send(c command) {
	if m.child != nil {
		m.child.write(&c)
	}
}

func (m *machine) kill() {
	if m.child != nil {
		m.child.kill()
		m.child, m.isPaused = nil, false
	}
}

func (m *machine) stop() {
	if m.child != nil {
		m.child.isExitExpected.Store(true)
		m.resume()
		m.send(command{Kind: commandLeave})
		m.waitForChild(nil)
		m.kill()
	}
}

func (m *machine) pause(clocks driver.StoppedClocks) {
	if m.child != nil && !m.isPaused {
		m.send(command{Kind: commandPause, StoppedClocks: clocks})
		m.waitForChild(m.child.paused)
		m.child.setSuspended(true)
		m.isPaused = true
	}
}

func (m *machine) resume() {
	if m.isPaused {
		m.send(command{Kind: commandResume})
		m.child.setSuspended(false)
		m.isPaused = false
	}
}

// waitForChild waits for confirmation, the exit of the child, or confirmationTimeout.
func (m *machine) waitForChild(confirmation <-chan struct{}) {
	select {
	case <-confirmation:
	case <-m.child.exited:
	case <-time.After(confirmationTimeout):
	}
}
