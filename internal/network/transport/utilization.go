package transport

import (
	"math"
	"time"

	"pollen.example/pollen/internal/network/overload"
)

// utilizationWindow is the time constant of the measured upload rate.
const utilizationWindow = 2 * time.Second

// uploadMeter is an exponential average of the upload that does not yield to lookups.
type uploadMeter struct {
	bytesPerSecond float64
	updatedAt      time.Duration
}

func (m *uploadMeter) getRate(now time.Duration) float64 {
	if now > m.updatedAt {
		m.bytesPerSecond *= math.Exp(-float64(now-m.updatedAt) / float64(utilizationWindow))
		m.updatedAt = now
	}
	return m.bytesPerSecond
}

func (m *uploadMeter) addBytes(now time.Duration, class overload.Class, byteCount int) {
	if !class.IsCopy() && class != overload.ClassHandoff {
		m.bytesPerSecond = m.getRate(now) + float64(byteCount)/utilizationWindow.Seconds()
	}
}

// GetUploadUtilization implements rpc.Transport.
func (t *Endpoint) GetUploadUtilization() float64 {
	return t.uplink.meter.getRate(t.env.Now()) / float64(t.uplink.pacer.GetRate())
}
