package gather

import (
	"context"
	"fmt"
	"hash/crc32"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"pollen.example/pollen/internal/testnet/check"
	"pollen.example/pollen/internal/testnet/history"
)

const (
	// maxPartitions keeps the connections few. With 20 million entries, a partition has 300,000.
	maxPartitions = 64
	// maxConcurrentFetches limits the open requests of one checker.
	maxConcurrentFetches = 128
)

// line is one entry of a history.
type line struct {
	Number int
	Entry  history.Entry
}

// roster lists, in increasing order, the machines whose measurements index 0 has.
type roster []int

// getChecker spreads the partitions from the end of the roster, away from index 0.
func (r roster) getChecker(partition int) int { return r[len(r)-1-partition%len(r)] }

// verdict is the result for one partition.
type verdict struct {
	Result check.Result
	// Unreachable lists the machines of the roster whose entries the checker could not fetch.
	Unreachable []int
}

// getCheckTimeout allows one Timeout for fetching, and one for checking and sending the result.
func (m *machine) getCheckTimeout() time.Duration { return 2 * m.Timeout }

// splitHistory partitions the local history by key.
func (m *machine) splitHistory() error {
	file, err := os.Open(filepath.Join(m.Directory, history.FileName))
	if err != nil {
		return err
	}
	defer file.Close()
	partitions := make([][]line, min(maxPartitions, len(m.Hosts)))
	err = history.Read(file, func(number int, entry *history.Entry) {
		index := int(crc32.ChecksumIEEE([]byte(entry.Key))>>1) % len(partitions)
		partitions[index] = append(partitions[index], line{number, *entry})
	})
	if err != nil {
		return fmt.Errorf("%s: %w", file.Name(), err)
	}
	for _, lines := range partitions {
		data, err := encodeMessage(lines)
		if err != nil {
			return err
		}
		m.partitions = append(m.partitions, data)
	}
	return nil
}

func (m *machine) servePartition(w http.ResponseWriter, r *http.Request) {
	if index, isValid := parseIndex(w, r, len(m.partitions)); isValid {
		_, _ = w.Write(m.partitions[index]) // The client retries.
	}
}

// checkPartitions checks the partitions of this machine: one at most, unless machines are missing.
func (m *machine) checkPartitions(ctx context.Context, members roster, deliver func(partition int, result *verdict) error) error {
	var tasks errgroup.Group
	for partition := range m.partitions {
		if members.getChecker(partition) == m.Index {
			tasks.Go(func() error { return deliver(partition, m.checkPartition(ctx, members, partition)) })
		}
	}
	return tasks.Wait()
}

func (m *machine) checkPartition(ctx context.Context, members roster, partition int) *verdict {
	var (
		checker     check.Checker
		unreachable []int
		mutex       sync.Mutex
		fetches     errgroup.Group
	)
	start := time.Now()
	fetches.SetLimit(maxConcurrentFetches)
	// Each checker starts at another machine.
	offset := partition * len(members) / len(m.partitions)
	for _, index := range slices.Concat(members[offset:], members[:offset]) {
		fetches.Go(func() error {
			var lines []line
			err := m.call(ctx, m.Timeout-time.Since(start), index, fmt.Sprintf("/history/%d", partition), nil, &lines)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				unreachable = append(unreachable, index)
				return err
			}
			for _, l := range lines {
				checker.Add(check.Origin{Machine: index, Line: l.Number}, &l.Entry)
			}
			return nil
		})
	}
	if err := fetches.Wait(); err != nil {
		m.logProgress("partition %d lacks %d machines: %v", partition, len(unreachable), err)
	}
	result := checker.Check(check.Options{ClockError: m.ClockError, IsIncomplete: len(members)-len(unreachable) < len(m.Hosts)})
	m.logProgress("checked partition %d, %d operations, in %v", partition, result.Operations, time.Since(start).Round(time.Millisecond))
	return &verdict{*result, unreachable}
}
