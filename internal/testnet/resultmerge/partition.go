package resultmerge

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

// historyPart is one partition of the history of one machine.
type historyPart struct {
	Lines []line
	// IsRestarted is Options.IsRestarted.
	IsRestarted bool
}

// roster lists, in increasing order, the machines whose measurements index 0 has.
type roster []int

// getChecker spreads the partitions from the end of the roster, away from index 0.
func (r roster) getChecker(partition int) int { return r[len(r)-1-partition%len(r)] }

// verdict is the result for one partition.
type verdict struct {
	Result check.Result
	// Missing lists the machines whose complete history the checker could not fetch.
	Missing []int
}

// getCheckTimeout allows one Timeout for fetching, and one for checking and sending the result.
func (m *Machine) getCheckTimeout() time.Duration { return 2 * m.Timeout }

func (m *Machine) countPartitions() int { return min(maxPartitions, len(m.Hosts)) }

// splitHistory partitions the local history by key, and encodes each historyPart.
func (m *Machine) splitHistory() (encoded [][]byte, err error) {
	file, err := os.Open(filepath.Join(m.Directory, history.FileName))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	partitions := make([][]line, m.countPartitions())
	err = history.Read(file, func(number int, entry *history.Entry) {
		index := int(crc32.ChecksumIEEE([]byte(entry.Key))>>1) % len(partitions)
		partitions[index] = append(partitions[index], line{number, *entry})
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file.Name(), err)
	}
	for _, lines := range partitions {
		data, err := encodeMessage(historyPart{lines, m.IsRestarted})
		if err != nil {
			return nil, err
		}
		encoded = append(encoded, data)
	}
	return encoded, nil
}

func (m *Machine) servePartition(w http.ResponseWriter, r *http.Request) {
	if partitions := m.partitions.Load(); partitions != nil {
		writePartition(w, r, *partitions)
	} else {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
}

func writePartition(w http.ResponseWriter, r *http.Request, partitions [][]byte) {
	if index, isValid := parseIndex(w, r, "partition", len(partitions)); isValid {
		_, _ = w.Write(partitions[index]) // The client retries.
	}
}

// checkPartitions checks the partitions of this machine: one at most, unless machines are missing.
func (m *Machine) checkPartitions(ctx context.Context, members roster, deliver func(partition int, result *verdict) error) error {
	var tasks errgroup.Group
	for partition := range m.countPartitions() {
		if members.getChecker(partition) == m.Index {
			tasks.Go(func() error { return deliver(partition, m.checkPartition(ctx, members, partition)) })
		}
	}
	return tasks.Wait()
}

func (m *Machine) checkPartition(ctx context.Context, members roster, partition int) *verdict {
	var checker check.Checker
	var mutex sync.Mutex
	// fetchParts adds the entries of machines to checker, and returns the machines whose entries are not complete.
	fetchParts := func(machines []int, locate func(index int) (source int, path string)) (incomplete []int) {
		var fetches errgroup.Group
		fetches.SetLimit(maxConcurrentFetches)
		start := time.Now()
		for _, index := range machines {
			fetches.Go(func() error {
				var part historyPart
				source, path := locate(index)
				err := m.call(ctx, m.Timeout-time.Since(start), source, path, nil, &part)
				mutex.Lock()
				defer mutex.Unlock()
				if err != nil || part.IsRestarted {
					incomplete = append(incomplete, index)
				}
				for _, l := range part.Lines {
					checker.Add(check.Origin{Machine: index, Line: l.Number}, &l.Entry)
				}
				return err
			})
		}
		if err := fetches.Wait(); err != nil {
			m.logProgress("partition %d lacks entries of %d machines: %v", partition, len(incomplete), err)
		}
		return incomplete
	}
	start := time.Now()
	// Each checker starts at another machine.
	offset := partition * len(members) / m.countPartitions()
	missing := fetchParts(slices.Concat(members[offset:], members[:offset]), func(index int) (int, string) {
		return index, fmt.Sprintf("/history/%d", partition)
	})
	for index := range m.Hosts {
		if _, isMember := slices.BinarySearch(members, index); !isMember {
			missing = append(missing, index)
		}
	}
	withoutBackup := fetchParts(missing, func(index int) (int, string) { return 0, fmt.Sprintf("/backup/%d/%d", index, partition) })
	result := checker.Check(check.Options{ClockError: m.ClockError, MissingWriters: missing, IsIncomplete: len(withoutBackup) > 0})
	m.logProgress("checked partition %d, %d operations, in %v", partition, result.Operations, time.Since(start).Round(time.Millisecond))
	return &verdict{*result, missing}
}
