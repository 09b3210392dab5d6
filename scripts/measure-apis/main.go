// Command measure-apis times get and put through Go, HTTP, JavaScript and the command line, and
// prints a Markdown table. It runs from the repository root, against a network that
// "pollen-testnet up" started. reports/api-latency.md gives the commands.
package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"time"

	"pollen.example/pollen"
	"pollen.example/pollen/peer"
)

const (
	totalTimeout = 20 * time.Minute
	// roundCount is how often the interfaces take turns in each workload.
	roundCount = 3
	// recordsPerTurn and minRepeatCount set the operations of one turn, after one for warm-up.
	recordsPerTurn = 100
	minRepeatCount = 1
)

// workload is one row of the table.
type workload struct {
	operation string
	value     []byte
	// addresses hold value, for a get.
	addresses []pollen.Address
}

// bench holds one peer, whose client serves Go, HTTP and JavaScript alike.
type bench struct {
	peer                   *peer.Peer
	key                    *pollen.Key
	network                *pollen.Network
	networkFile, directory string
}

func main() {
	networkFile := flag.String("network", "network.toml", "the network file")
	uploadLimit := flag.Int("upload-limit", 0, "bytes per second of the measuring peer; 0 for the default")
	flag.Parse()
	if err := run(*networkFile, *uploadLimit); err != nil {
		log.Fatal(err)
	}
}

func run(networkFile string, uploadLimit int) (err error) {
	ctx, cancel := context.WithTimeout(context.Background(), totalTimeout)
	defer cancel()
	b := &bench{key: pollen.GenerateKey(), networkFile: networkFile}
	if b.directory, err = os.MkdirTemp("", "measure-apis-"); err != nil {
		return err
	}
	defer os.RemoveAll(b.directory)
	b.network, err = pollen.LoadNetwork(networkFile)
	if err = errors.Join(err, b.key.Save(filepath.Join(b.directory, "owner.key"))); err != nil {
		return err
	}
	if b.peer, err = peer.Start(b.network, peer.Options{DataDirectory: b.directory, APIAddress: "127.0.0.1:0", UploadLimit: uploadLimit}); err != nil {
		return err
	}
	defer b.peer.Close()

	fmt.Println("| Operation | Value bytes | Batch | Samples | Go | HTTP | JavaScript | Command line |\n|---|---|---|---|---|---|---|---|")
	for _, row := range []struct {
		operation            string
		valueSize, batchSize int
	}{
		{"get", 0, 1}, {"get", 1024, 1}, {"get", 4096, 1}, {"put", 0, 1}, {"put", 1024, 1}, {"put", 4096, 1},
		{"get", 1024, 10}, {"get", 1024, 100}, {"get", 0, 500}, {"get", 1024, 500}, {"get", 4096, 500},
	} {
		w := workload{operation: row.operation, value: bytes.Repeat([]byte("x"), row.valueSize)}
		if w.addresses, err = b.preload(ctx, w.value, row.batchSize); err != nil {
			return err
		}
		if err := b.printRow(ctx, w); err != nil {
			return err
		}
	}
	return nil
}

func (b *bench) preload(ctx context.Context, value []byte, count int) (addresses []pollen.Address, err error) {
	records := make([]*pollen.Record, count)
	for index := range records {
		draft := pollen.Record{Name: fmt.Sprintf("%d-%d", len(value), index), Sequence: 1, Value: value}
		if records[index], err = b.key.Sign(b.network, draft); err != nil {
			return nil, err
		}
		addresses = append(addresses, records[index].Address())
	}
	return addresses, b.peer.Publish(ctx, records...)
}

// timer returns the durations of repeatCount operations, one after the other, and checks each answer.
type timer func(ctx context.Context, w workload, repeatCount int) ([]time.Duration, error)

func (b *bench) printRow(ctx context.Context, w workload) error {
	timers := []timer{newTimer(b.callGo), newTimer(b.callHTTP), b.timeJavaScript, newTimer(b.callCommandLine)}
	if len(w.addresses) > 1 {
		timers = timers[:3] // The command line has no batch.
	}
	samples := make([][]time.Duration, 4)
	for range roundCount {
		for index, measure := range timers {
			durations, err := measure(ctx, w, 1+max(recordsPerTurn/len(w.addresses), minRepeatCount))
			if err != nil {
				return err
			}
			samples[index] = append(samples[index], durations[1:]...)
		}
	}
	fmt.Printf("| %s | %d | %d | %d |", w.operation, len(w.value), len(w.addresses), len(samples[0]))
	for _, durations := range samples {
		if slices.Sort(durations); len(durations) > 0 {
			fmt.Printf(" %.1f / %.1f", 1000*durations[len(durations)/2].Seconds(), 1000*durations[len(durations)*99/100].Seconds())
		}
		fmt.Print(" |")
	}
	fmt.Println()
	return nil
}

func newTimer(call func(context.Context, workload) error) timer {
	return func(ctx context.Context, w workload, repeatCount int) (durations []time.Duration, err error) {
		for len(durations) < repeatCount && err == nil {
			start := time.Now()
			err = call(ctx, w)
			durations = append(durations, time.Since(start))
		}
		return durations, err
	}
}
