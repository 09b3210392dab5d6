package daemon

import "pollen.example/pollen/internal/host/node"

// SetUploadLimit changes Options.UploadLimit. Its only error is ErrClosed.
func (d *Daemon) SetUploadLimit(bytesPerSecond int) error {
	return d.changeNode(func(n *node.Node) { n.SetUploadLimit(bytesPerSecond) })
}

// SetClientRole changes Options.ClientRole of a daemon with a store. Its only error is ErrClosed.
func (d *Daemon) SetClientRole(isClient bool) error {
	return d.changeNode(func(n *node.Node) { n.SetClientOnly(isClient) })
}

func (d *Daemon) changeNode(change func(*node.Node)) error {
	if d.loop.Do(func() { change(d.node) }) != nil {
		return ErrClosed
	}
	return nil
}
