// Package shard divides a test network among machines. Every machine runs the same scenario with
// its own index. Machine 0 runs the supervisor, and the others, the workers, run the peers. A
// network on one machine has one shard, which does both.
package shard

import (
	"context"
	"fmt"
	"math"
	"net"
	"net/netip"
	"strings"
	"time"

	"pollen.example/pollen/internal/base/fileio"
)

const (
	// MaxMachines limits the host list.
	MaxMachines = 4096
	// ProcessPortCount is the number of ports that one machine has for its processes.
	ProcessPortCount = 12_000
	// The ports of a machine are relative to the one in the host list, where it exchanges results.
	processPortOffset = 1
	maxBasePort       = math.MaxUint16 - processPortOffset - ProcessPortCount
)

// Shard is one machine's part of a network. The zero value is a whole network.
type Shard struct {
	// Hosts has the address and first port of each machine.
	Hosts []netip.AddrPort
	Index int
	// Start is time zero of all machines.
	Start time.Time
}

// LoadHosts reads a host list: one HOST:PORT on each line, with optional # comments.
func LoadHosts(ctx context.Context, path string) (hosts []netip.AddrPort, err error) {
	text, err := fileio.Read(path)
	if err == nil {
		text, err = fileio.DecodeText(text)
	}
	if err != nil {
		return nil, err
	}
	lineNumbers := map[netip.AddrPort]int{}
	for index, line := range strings.Split(string(text), "\n") {
		line, _, _ = strings.Cut(line, "#")
		line = strings.TrimSpace(line)
		if line == "" {
			continue
		}
		host, err := resolveHost(ctx, line)
		if err == nil && lineNumbers[host] > 0 {
			err = fmt.Errorf("%v is also on line %d", host, lineNumbers[host])
		}
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, index+1, err)
		}
		hosts, lineNumbers[host] = append(hosts, host), index+1
	}
	if len(hosts) < 2 || len(hosts) > MaxMachines {
		return nil, fmt.Errorf("%s lists %d hosts, expected 2 to %d", path, len(hosts), MaxMachines)
	}
	return hosts, nil
}

func resolveHost(ctx context.Context, text string) (netip.AddrPort, error) {
	name, portText, err := net.SplitHostPort(text)
	if err != nil {
		return netip.AddrPort{}, err
	}
	port, err := net.DefaultResolver.LookupPort(ctx, "tcp", portText)
	if err != nil || port < 1 || port > maxBasePort {
		return netip.AddrPort{}, fmt.Errorf("port is %q, expected 1 to %d", portText, maxBasePort)
	}
	addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", name)
	if err != nil {
		return netip.AddrPort{}, err
	}
	return netip.AddrPortFrom(addresses[0].Unmap(), uint16(port)), nil
}

// IsPartial reports whether other machines run the rest of the network.
func (s Shard) IsPartial() bool { return len(s.Hosts) > 1 }

// MachineCount returns the number of machines.
func (s Shard) MachineCount() int { return max(1, len(s.Hosts)) }

// WorkerCount returns the number of machines that run peers.
func (s Shard) WorkerCount() int { return max(1, len(s.Hosts)-1) }

// WorkerIndex returns the machine's index among the workers, or -1 if it runs no peers.
func (s Shard) WorkerIndex() int { return s.Index - (s.MachineCount() - s.WorkerCount()) }

// SelectWorker returns the shard of a worker of the same network.
func (s Shard) SelectWorker(workerIndex int) Shard {
	s.Index += workerIndex - s.WorkerIndex()
	return s
}

// CountItems returns the machine's part of total items that are dealt to the workers in turn.
func (s Shard) CountItems(total int) int {
	if s.WorkerIndex() < 0 {
		return 0
	}
	return (total + s.WorkerCount() - 1 - s.WorkerIndex()) / s.WorkerCount()
}

// Dither returns a number in (0, 1) that is spread evenly over the workers, and 0.5 for a single one.
func (s Shard) Dither() float64 {
	return (float64(max(0, s.WorkerIndex())) + 0.5) / float64(s.WorkerCount())
}

// Round rounds a count of this machine, such that the sum over all workers is not biased.
func (s Shard) Round(count float64) int { return int(count + s.Dither()) }

// Globalize maps a number that is unique on this machine to one that is unique in the network.
func (s Shard) Globalize(local int) int { return local*s.MachineCount() + s.Index }

// FindProcess returns the real address of the process with a global number, offset by instance.
func (s Shard) FindProcess(global, instance int) netip.AddrPort {
	host := s.Hosts[global%len(s.Hosts)]
	offset := (global/len(s.Hosts) + instance) % ProcessPortCount
	return netip.AddrPortFrom(host.Addr(), host.Port()+processPortOffset+uint16(offset)) //nolint:gosec // It is below ProcessPortCount.
}
