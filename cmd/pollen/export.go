package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"time"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/fileio"
	"pollen.example/pollen/internal/format/archive"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/netfile"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/daemon"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/operator/export"
	"pollen.example/pollen/internal/storage/store"
)

// operatorUploadLimit is 1 Gbit/s, in bytes per second. Congestion control keeps a slower link from overflowing.
const operatorUploadLimit = 125_000_000

type exportCommand struct {
	networkFlag
	jsonFlag

	File        string            `arg:"" type:"path" help:"The archive to create."`
	Directories []string          `arg:"" optional:"" help:"Data directories of stopped peers, or copies of them, to read in place of the running network."`
	Range       []keyspace.Prefix `env:"-" default:"*" placeholder:"PREFIX" help:"The ranges to export, such as 01* (default: the whole ring)."`
}

// Validate is a kong hook.
func (c *exportCommand) Validate() error {
	if c.File == "" || len(c.Range) == 0 {
		return fmt.Errorf("file is %q and --range is %s, but neither may be empty", c.File, c.Range)
	}
	return checkDepths(c.Range)
}

func (c *exportCommand) Run(ctx context.Context) error {
	network, err := c.loadNetwork()
	if err != nil {
		return err
	}
	var writer *archive.Writer
	err = fileio.CreateStreamed(c.File, fileio.PrivateMode, func(file io.Writer) error {
		writer = archive.NewWriter(file, getParameters(network).ID, time.Now())
		return c.writeArchive(ctx, network, writer)
	})
	if err != nil {
		return addHint(err, fs.ErrExist, "an archive is never overwritten; choose another name")
	}
	return c.printReport(writer.Ranges)
}

func getParameters(network *pollen.Network) *ring.Network {
	return (*netfile.Resolved)(network).Network()
}

func checkDepths(prefixes []keyspace.Prefix) error {
	for _, prefix := range prefixes {
		if prefix.Length > ring.MaxDepth {
			return fmt.Errorf("prefix %s has %d bits, limit is %d", prefix, prefix.Length, ring.MaxDepth)
		}
	}
	return nil
}

func (c *exportCommand) writeArchive(ctx context.Context, network *pollen.Network, writer *archive.Writer) (err error) {
	var exportedShare, totalShare float64
	for _, prefix := range keyspace.Union(c.Range) {
		totalShare += math.Ldexp(1, -int(prefix.Length))
	}
	var recordCount int
	progress := startProgressLine("exporting")
	defer progress.stop()
	output := func(exported archive.Range, records []*record.Record) error {
		exportedShare += math.Ldexp(1, -int(exported.Prefix.Length))
		recordCount += len(records)
		progress.setText(fmt.Sprintf("exporting: %.0f%% of the keys, %d entries", 100*exportedShare/totalShare, recordCount))
		return writer.AddRange(exported, records)
	}
	if len(c.Directories) > 0 {
		err = c.exportDirectories(ctx, getParameters(network), output)
	} else {
		err = c.exportNetwork(ctx, network, output)
	}
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(writer.Ranges, archive.Range.IsSupplied) {
		const hint = `check the network with "pollen status", or name the data directories of stopped peers`
		return &commandError{errors.New("no member has supplied any range, so no archive was written"), exitUnavailable, hint}
	}
	return writer.Finish()
}

func (c *exportCommand) exportDirectories(ctx context.Context, network *ring.Network, output export.Output) error {
	var stores []export.StoppedStore
	for _, directory := range c.Directories {
		stores = append(stores, func(read func(*store.Store) error) error {
			return daemon.InspectDirectory(directory, network.ID, read)
		})
	}
	err := export.MergeStores(ctx, network, stores, c.Range, output)
	return addHint(err, daemon.ErrLocked, "stop that daemon, or name no directory to export from the running network")
}

func (c *exportCommand) exportNetwork(ctx context.Context, network *pollen.Network, output export.Output) error {
	d, err := daemon.Start(buildOperatorOptions(network))
	if err != nil {
		return err
	}
	_, err = daemon.Await(ctx, d, func(n *node.Node, finish func(struct{}, error)) env.Cancel {
		return export.NewClient(d.GetEnv(), d.Network(), n).
			Export(c.Range, output, func(err error) { finish(struct{}{}, err) })
	})
	return errors.Join(err, d.Close())
}

// buildOperatorOptions describes a client without a cache, which transfers whole ranges.
func buildOperatorOptions(network *pollen.Network) daemon.Options {
	return daemon.Options{
		Network: getParameters(network), Resolver: (*netfile.Resolved)(network), ClientOnly: true,
		DisableNATLimit: true, UploadLimit: operatorUploadLimit, Logger: newWarningLogger(),
	}
}

// printReport fails if a range is incomplete, so that no script takes the archive for a full backup.
func (c *exportCommand) printReport(ranges []archive.Range) error {
	var rows []string
	var recordCount, byteCount, incompleteCount uint64
	for _, r := range ranges {
		recordCount, byteCount = recordCount+r.RecordCount, byteCount+r.ByteCount
		state := "complete"
		if !r.IsComplete {
			state = "incomplete"
			incompleteCount++
		}
		rows = append(
			rows,
			fmt.Sprintf("%s\t%s\t%d\t%s", r.Prefix, formatMemberCount(r.MemberCount, r.GroupSize), r.RecordCount, state),
		)
	}
	summary := fmt.Sprintf("Wrote %d entries (%.1f MB) to %s.\n", recordCount, float64(byteCount)/1e6, c.File)
	text := formatReport(summary, "PREFIX\tMEMBERS\tENTRIES\tSTATE", rows)
	err := c.printResult(map[string]any{"file": c.File, "ranges": ranges}, text)
	if err != nil || incompleteCount == 0 {
		return err
	}
	err = fmt.Errorf("no quorum has supplied %d of %d ranges, which may lack saved writes", incompleteCount, len(ranges))
	return &commandError{err, exitUnavailable, "keep the archive until an export with more members has succeeded"}
}

func formatMemberCount(memberCount, groupSize uint8) string {
	if groupSize == 0 {
		return "no group"
	}
	return fmt.Sprintf("%d of %d", memberCount, groupSize)
}
