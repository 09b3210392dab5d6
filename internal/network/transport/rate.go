package transport

// GetUploadRate implements rpc.Transport.
func (t *Endpoint) GetUploadRate() int { return t.uplink.pacer.GetRate() }
