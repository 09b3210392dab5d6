//go:build linux

package main

import (
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// probeInterval keeps the probes of two neighbours under 1% of a machine's datagrams.
	probeInterval = time.Second
	// A probe is a kind and the index of its round.
	probeRequest, probeReply, probeSize = 0, 1, 5
)

// prober measures the queue of a machine's network, which no socket shows. It sends each probe to all
// neighbours and takes the first echo, so the queue of one neighbour does not count.
type prober struct {
	socket     *net.UDPConn
	neighbours []netip.AddrPort

	mutex sync.Mutex
	// pending has the send time of each round without an echo.
	pending            map[uint32]time.Time
	roundTrips, delays []int64
}

// startProber echoes the probes of hosts, and probes the two hosts after the one at index. It runs until the process exits.
func startProber(hosts []netip.AddrPort, index int) (*prober, error) {
	socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(hosts[index]))
	if err != nil {
		return nil, err
	}
	p := &prober{socket: socket, pending: map[uint32]time.Time{}}
	p.neighbours = []netip.AddrPort{hosts[(index+1)%len(hosts)], hosts[(index+2)%len(hosts)]}
	go p.receiveProbes(hosts)
	go p.sendProbes()
	return p, nil
}

func (p *prober) sendProbes() {
	for round := uint32(0); ; round++ {
		dueAt := time.Now().Add(probeInterval)
		time.Sleep(probeInterval)
		p.mutex.Lock()
		p.pending[round], p.delays = time.Now(), append(p.delays, time.Since(dueAt).Milliseconds())
		p.mutex.Unlock()
		for _, neighbour := range p.neighbours {
			_, _ = p.socket.WriteToUDPAddrPort(binary.BigEndian.AppendUint32([]byte{probeRequest}, round), neighbour) // An error is a loss.
		}
	}
}

func (p *prober) receiveProbes(hosts []netip.AddrPort) {
	buffer := make([]byte, probeSize)
	for {
		size, from, err := p.socket.ReadFromUDPAddrPort(buffer)
		switch {
		case err != nil:
			return
		case size != probeSize || !slices.Contains(hosts, from):
		case buffer[0] == probeRequest:
			buffer[0] = probeReply
			_, _ = p.socket.WriteToUDPAddrPort(buffer, from) // An error is a loss.
		default:
			p.recordEcho(binary.BigEndian.Uint32(buffer[1:]))
		}
	}
}

func (p *prober) recordEcho(round uint32) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if sentAt, isPending := p.pending[round]; isPending {
		delete(p.pending, round)
		p.roundTrips = append(p.roundTrips, time.Since(sentAt).Milliseconds())
	}
}

// takeMeasurements returns the round trips and the delays of the prober's own timer since the previous call, in ms.
func (p *prober) takeMeasurements() (roundTrips, delays []int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	roundTrips, delays, p.roundTrips, p.delays = p.roundTrips, p.delays, nil, nil
	return roundTrips, delays
}
