package simulate

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/testnet/link"
	"pollen.example/pollen/internal/testnet/virtual"
)

type frameRecorder struct{ firstBytes []byte }

func (*frameRecorder) HandleOpen()                {}
func (*frameRecorder) HandleClose()               {}
func (r *frameRecorder) HandleFrame(frame []byte) { r.firstBytes = append(r.firstBytes, frame[0]) }

func TestStreamLosesNoFrameToAFullUplinkOrAStall(t *testing.T) {
	b := New(Options{})
	b.driver = &lane{Network: virtual.New(1)}
	topology := link.NewTopology(1, nil, func(float64) time.Duration { return 10 * time.Millisecond })
	addProcess := func(site link.Site) *process {
		p := &process{lane: b.driver, host: b.driver.AddHost("host", site.Address(0))}
		p.link = link.New(topology, link.Profile{Site: site, UplinkRate: 10_000, UplinkQueue: 200 * time.Millisecond}, 1)
		p.streams, b.bySite[site] = &streams{backend: b, process: p}, p
		return p
	}
	sender, receiver, recorder := addProcess(link.Site{Host: 1}), addProcess(link.Site{Host: 2}), new(frameRecorder)
	receiver.streams.Listen(func(netip.AddrPort, env.Stream) env.StreamHandler { return recorder })
	stream := sender.streams.Dial(receiver.link.Address(), new(frameRecorder))
	b.driver.RunFor(time.Second)
	receiver.link.SetConditions(link.Conditions{Stalls: []link.Stall{{Direction: link.Inbound, Length: time.Second, Period: 2 * time.Second}}})
	var expected []byte
	for index := range byte(50) {
		stream.Write(bytes.Repeat([]byte{index}, 1000))
		expected = append(expected, index)
	}
	b.driver.RunFor(time.Second)
	assert.Less(t, len(recorder.firstBytes), 10)
	b.driver.RunFor(time.Minute)
	assert.Equal(t, expected, recorder.firstBytes)
}
