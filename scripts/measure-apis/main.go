// Command measure-apis times reads and writes through Go, HTTP, JavaScript and the command line, and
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
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"pollen.example/pollen"
	"pollen.example/pollen/peer"
)

const (
	totalTimeout = 20 * time.Minute
	// roundCount is how often the interfaces take turns in each row.
	roundCount = 3
	// contenderCount is the number of devices of a contended row.
	contenderCount = 4
)

// row is one line of the table.
type row struct {
	operation                         string
	valueSize, batchSize, deviceCount int
}

func (r row) String() string {
	return fmt.Sprintf("%s | %d | %d | %d", r.operation, r.valueSize, r.batchSize, r.deviceCount)
}

func listRows() []row {
	rows := []row{
		{"get", 0, 1, 1}, {"get", 1024, 1, 1}, {"get", 4096, 1, 1},
		{"get", 1024, 10, 1}, {"get", 1024, 100, 1}, {"get", 0, 500, 1}, {"get", 1024, 500, 1}, {"get", 4096, 500, 1},
	}
	rows = append(rows,
		row{"append", 16, 1, 1}, row{"append", 1024, 1, 1}, row{"list inbox", 1024, 1, 1}, row{"list inbox", 1024, 256, 1},
		row{"get in account", 1024, 1, 1}, row{"list account", 1024, 10, 1}, row{"list account", 1024, 1000, 1},
		row{"large put", 32 << 10, 1, 1}, row{"large put", 1 << 20, 1, 1}, row{"large get", 32 << 10, 1, 1}, row{"large get", 1 << 20, 1, 1},
	)
	for _, deviceCount := range []int{1, contenderCount} {
		for _, operation := range []string{"put", "conditional put", "update"} {
			// Under contention, a conditional put on its own result would only fail.
			if deviceCount == 1 || operation != "conditional put" {
				rows = append(rows, row{operation, 16, 1, deviceCount}, row{operation, 4096, 1, deviceCount})
			}
		}
	}
	return rows
}

func main() {
	networkFile := flag.String("network", "network.toml", "the network file")
	uploadLimit := flag.Int("upload-limit", 0, "bytes per second of the measuring peers; 0 for the default")
	recordCount := flag.Int("records", 100, "records that one turn reads or writes, after one call for warm-up")
	pattern := flag.String("cells", "", `regular expression for the cells to measure, such as "update . 16 . 1 . 4 . HTTP"`)
	flag.Parse()
	if err := run(*networkFile, *uploadLimit, *recordCount, regexp.MustCompile(*pattern)); err != nil {
		log.Fatal(err)
	}
}

func run(networkFile string, uploadLimit, recordCount int, cells *regexp.Regexp) error {
	// A deadline would replace the default timeout of each call.
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	time.AfterFunc(totalTimeout, cancel)
	key := pollen.GenerateKey()
	var devices []*device
	for range contenderCount {
		d, err := startDevice(networkFile, key, uploadLimit)
		if err != nil {
			return err
		}
		defer d.close()
		devices = append(devices, d)
	}
	header := "| Operation | Value bytes | Batch | Devices |"
	for _, api := range apis {
		header += " " + api.name + " |"
	}
	fmt.Println(header + "\n|" + strings.Repeat("---|", strings.Count(header, "|")-1))
	for _, r := range listRows() {
		if err := printRow(ctx, devices[:r.deviceCount], r, recordCount, cells); err != nil {
			return fmt.Errorf("%s: %w", r, err)
		}
	}
	return nil
}

// device is a peer without slots, whose client serves Go, HTTP and JavaScript alike.
type device struct {
	peer                   *peer.Peer
	key                    *pollen.Key
	network                *pollen.Network
	networkFile, directory string
	uploadLimit            int
}

func startDevice(networkFile string, key *pollen.Key, uploadLimit int) (d *device, err error) {
	d = &device{key: key, networkFile: networkFile, uploadLimit: uploadLimit}
	d.directory, err = os.MkdirTemp("", "measure-apis-")
	if err != nil {
		return nil, err
	}
	d.network, err = pollen.LoadNetwork(networkFile)
	err = errors.Join(err, key.Save(filepath.Join(d.directory, "owner.key")))
	if err != nil {
		return nil, err
	}
	options := peer.Options{DataDirectory: d.directory, APIAddress: "127.0.0.1:0", UploadLimit: uploadLimit, ClientOnly: true}
	d.peer, err = peer.Start(d.network, options)
	return d, err
}

func (d *device) close() {
	if err := errors.Join(d.peer.Close(), os.RemoveAll(d.directory)); err != nil {
		log.Print(err)
	}
}

func (d *device) preload(ctx context.Context, r row) (addresses []pollen.Address, err error) {
	records := make([]*pollen.Record, r.batchSize)
	for index := range records {
		draft := pollen.Record{Name: fmt.Sprint(r, index), Sequence: 1, Value: bytes.Repeat([]byte("x"), r.valueSize)}
		records[index], err = d.key.Sign(d.network, draft)
		if err != nil {
			return nil, err
		}
		addresses = append(addresses, records[index].Address())
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	return addresses, d.peer.Publish(ctx, records...)
}

func printRow(ctx context.Context, devices []*device, r row, recordCount int, cells *regexp.Regexp) (err error) {
	o, isOperation := operations[r.operation]
	isSkipped := func(a api) bool {
		// A read has no signer, and only the peer signs an entry.
		isUnsupported := a.name == ownKeyName && (r.operation == "get" || isOperation && r.operation != "large put")
		return isUnsupported || !cells.MatchString(r.String()+" | "+a.name)
	}
	if !slices.ContainsFunc(apis, func(a api) bool { return !isSkipped(a) }) {
		return nil
	}
	w := workload{Operation: r.operation, ValueSize: r.valueSize, RepeatCount: 1 + max(recordCount/r.batchSize/r.deviceCount, 1)}
	if r.operation == "get" {
		w.Addresses, err = devices[0].preload(ctx, r)
	}
	run := runTurn
	if isOperation {
		w.ItemCount, w.RepeatCount, run = r.batchSize, 1, runFirstCall
		err = o.prepare(ctx, devices[0], &w)
	}
	if err != nil {
		return err
	}
	samples := make([][]sample, len(apis))
	for round := range roundCount {
		for index, a := range apis {
			if isSkipped(a) {
				continue
			}
			w.Name = fmt.Sprint(r, a.name, round)
			turn, err := run(ctx, devices, a, w)
			if err != nil {
				return fmt.Errorf("%s: %w", a.name, err)
			}
			samples[index] = append(samples[index], turn...)
		}
	}
	line := fmt.Sprintf("| %s |", r)
	for _, cell := range samples {
		line += formatCell(cell) + " |"
	}
	fmt.Println(line)
	return nil
}

// runTurn runs w on all devices at once, and returns the samples after the warm-up.
func runTurn(ctx context.Context, devices []*device, a api, w workload) (measured []sample, err error) {
	results := make([][]sample, len(devices))
	var runs errgroup.Group
	for index, d := range devices {
		runs.Go(func() (err error) {
			results[index], err = a.run(ctx, d, w)
			return err
		})
	}
	if err := runs.Wait(); err != nil {
		return nil, err
	}
	for _, result := range results {
		measured = append(measured, result[1:]...)
	}
	if w.Operation == "update" {
		err = devices[0].checkCounter(ctx, w.Name, slices.Concat(results...))
	}
	return measured, err
}

// runFirstCall runs w on a new device, which has its routes, but none of the entries or blobs that it would cache.
func runFirstCall(ctx context.Context, devices []*device, a api, w workload) ([]sample, error) {
	d, err := startDevice(devices[0].networkFile, devices[0].key, devices[0].uploadLimit)
	if err != nil {
		return nil, err
	}
	defer d.close()
	warmUp := workload{Operation: "put", Name: "warm-up", RepeatCount: 1}
	_, err = a.run(ctx, d, warmUp)
	if err != nil {
		return nil, err
	}
	return a.run(ctx, d, w)
}

// formatCell returns the median and the 99th percentile in milliseconds, and the share of each kind of failure.
func formatCell(samples []sample) (text string) {
	if len(samples) == 0 {
		return ""
	}
	slices.SortFunc(samples, func(a, b sample) int { return int(a.Duration - b.Duration) })
	getPercentile := func(percent int) float64 { return 1000 * samples[len(samples)*percent/100].Duration.Seconds() }
	text = fmt.Sprintf(" %.1f / %.1f", getPercentile(50), getPercentile(99))
	for _, outcome := range []string{outcomeUnknown, outcomeUnavailable} {
		if count := countOutcome(samples, outcome); count > 0 {
			text += fmt.Sprintf(", %.1f%% %s", 100*float64(count)/float64(len(samples)), outcome)
		}
	}
	return text
}
