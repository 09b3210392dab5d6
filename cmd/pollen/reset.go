package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/fileio"
	"pollen.example/pollen/internal/format/archive"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyfile"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/netfile"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/daemon"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/operator/loader"
	"pollen.example/pollen/supervisor"
)

// resetDirectoryName holds the state of an unfinished reset, in the supervisor's data directory.
const resetDirectoryName = "reset"

type ringResetCommand struct {
	editFlags
	jsonFlag

	Prefixes       []keyspace.Prefix `arg:"" name:"prefix" help:"The ranges as \"pollen ring status\" lists them, such as 01*, or * for the whole ring."`
	Archive        *string           `env:"-" placeholder:"FILE" type:"path" help:"Also load the records of this file from \"pollen export\"."`
	MembersGone    bool              `env:"-" help:"Assert that the members that do not answer are gone, and not merely cut off. Needed with fewer than 43 of 64."`
	AcceptRollback bool              `env:"-" help:"With fewer than 22 of 64 members, serve the records that are found, although saved writes may be missing."`
	DiscardRecords bool              `env:"-" help:"With no other permitted source, make each key unavailable until its owner writes it again."`
	UndoDiscard    bool              `env:"-" help:"Serve the discarded records that the archive has again. Writes since the discard stay."`
	MembersFaulty  bool              `env:"-" help:"In a rollback or a discard, assert that up to 21 of 64 members that answer but supply no records withhold them."`
	NewRing        bool              `env:"-" help:"Create the first ring of a network whose supervisor's directory was copied before it had one."`
}

// Validate is a kong hook.
func (c *ringResetCommand) Validate() error {
	switch {
	case (c.AcceptRollback || c.DiscardRecords) && !c.MembersGone:
		return errors.New("--accept-rollback and --discard-records need --members-gone")
	case c.MembersFaulty && !c.AcceptRollback && !c.DiscardRecords:
		return errors.New("--members-faulty needs --accept-rollback or --discard-records")
	case c.UndoDiscard && (c.Archive == nil || c.DiscardRecords):
		return errors.New("--undo-discard needs --archive, and excludes --discard-records")
	case c.Archive != nil && *c.Archive == "":
		return errors.New("--archive is empty, expected a file name")
	case c.NewRing && (c.Archive != nil || c.MembersGone || fmt.Sprint(keyspace.Union(c.Prefixes)) != "[*]"):
		return errors.New("--new-ring needs the prefix *, and takes neither --archive nor --members-gone")
	}
	return checkDepths(c.Prefixes)
}

func (c *ringResetCommand) Run(ctx context.Context) error {
	network, directory, err := c.locate(supervisorRole)
	if err != nil {
		return err
	}
	options := loader.Options{Request: loader.Request{
		Prefixes: c.Prefixes, MembersGone: c.MembersGone, AcceptRollback: c.AcceptRollback,
		DiscardRecords: c.DiscardRecords, UndoDiscard: c.UndoDiscard, MembersFaulty: c.MembersFaulty, IsNewRing: c.NewRing,
	}}
	c.RootKey = cmp.Or(c.RootKey, filepath.Join(directory, supervisor.RootKeyFileName))
	options.RootKey, err = loadRootKey(c.RootKey, network)
	if err != nil {
		return err
	}
	signedCopy, signed, err := netfile.ReadSignedCopy(c.RootKey, getParameters(network).ID)
	if err != nil {
		return err
	}
	if signed != nil {
		options.SignedResets = signed.Resets
	}
	options.SaveResets = func(list *ring.ResetList) error { return c.saveResets(list, signedCopy) }
	if c.Archive != nil {
		file, err := os.Open(*c.Archive)
		if err != nil {
			return err
		}
		defer file.Close()
		options.Archive, err = c.verifyArchive(ctx, file, network)
		if err != nil {
			return fmt.Errorf("%s: %w", *c.Archive, err)
		}
	}
	workspace := directoryWorkspace(filepath.Join(directory, resetDirectoryName))
	lock, err := workspace.acquireLock()
	if err != nil {
		return err
	}
	defer lock.Close()
	options.Workspace = workspace
	results, err := runLoader(ctx, network, options)
	if err == nil {
		err = os.RemoveAll(string(workspace))
	}
	return errors.Join(c.printResults(results), explainResetError(err, workspace))
}

func loadRootKey(path string, network *pollen.Network) (*identity.Key, error) {
	expected := getParameters(network).RootKey
	if expected == (identity.ID{}) {
		return nil, &commandError{errors.New("the network has no root key"), exitError, `run "pollen network add-root-key"`}
	}
	key, err := keyfile.Load(path)
	if err == nil && key.ID() != expected {
		err = fmt.Errorf("%s holds key %s, but root.key in the network file is %s", path, key.ID(), expected)
	}
	return key, addHint(err, fs.ErrNotExist, "name the file of the root key with --root-key")
}

// verifyArchive reads every record that the reset will load, so that a damaged file interrupts no range.
func (c *ringResetCommand) verifyArchive(
	ctx context.Context,
	file *os.File,
	network *pollen.Network,
) (*archive.Reader, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	reader, err := archive.Open(file, info.Size(), getParameters(network).ID)
	if err != nil {
		return nil, err
	}
	isUseful := func(archived archive.Range) bool {
		return archived.IsSupplied() && slices.ContainsFunc(c.Prefixes, archived.Prefix.Overlaps)
	}
	if !slices.ContainsFunc(reader.Ranges, isUseful) {
		return nil, fmt.Errorf("archive has no part of the ranges %s", c.Prefixes)
	}
	progress := startProgressLine("verifying the archive")
	defer progress.stop()
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for index, archived := range reader.Ranges {
		progress.setText(fmt.Sprintf("verifying the archive: range %d of %d", index+1, len(reader.Ranges)))
		if isUseful(archived) {
			workers.Go(func() error {
				if ctx.Err() != nil {
					return ctx.Err()
				}
				return reader.Verify(archived.Prefix)
			})
		}
	}
	return reader, workers.Wait()
}

// saveResets puts list into the network file, and into signedCopy, which may be nil or have a later revision.
func (c *ringResetCommand) saveResets(list *ring.ResetList, signedCopy *netfile.File) error {
	lock, err := netfile.Lock(c.Network)
	if err != nil {
		return err
	}
	defer lock.Close()
	file, err := netfile.Read(c.Network)
	if err != nil {
		return err
	}
	// The copy follows the file, because a rerun takes a reset that only the copy has for that of a rehearsal.
	file.SetResets(list)
	if err := file.Write(c.Network); err != nil {
		return err
	}
	signedCopy = cmp.Or(signedCopy, file)
	signedCopy.SetResets(list)
	signedCopy.WriteSignedCopy(c.RootKey)
	return nil
}

// runLoader completes options with a client on a real socket.
func runLoader(
	ctx context.Context,
	network *pollen.Network,
	options loader.Options,
) (results []loader.Result, err error) {
	options.LoaderKey, err = loader.LoadKey(options.Workspace, keyfile.Generate())
	if err != nil {
		return nil, err
	}
	progress := startProgressLine(string(loader.StepSurvey))
	defer progress.stop()
	reported := map[string]bool{}
	options.OnProgress = func(p loader.Progress) {
		text := fmt.Sprintf("%s: %s", p.Prefix, p.Step)
		if p.Cause != "" {
			text += " (" + p.Cause + ")"
		}
		progress.setText(fmt.Sprintf("%d of %d groups, %d entries; %s", p.FinishedCount, p.GroupCount, p.LoadedCount, text))
		if !progress.isShown && !reported[text] {
			reported[text] = true
			printProgress("%s", text)
		}
	}
	daemonOptions := buildOperatorOptions(network)
	daemonOptions.ClientKey = options.LoaderKey
	d, err := daemon.Start(daemonOptions)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, d.Close()) }()
	return daemon.Await(ctx, d, func(n *node.Node, finish func([]loader.Result, error)) env.Cancel {
		options.Env, options.Network, options.Node = d.GetEnv(), d.Network(), n
		loader.Start(options, finish)
		return nil
	})
}

func explainResetError(err error, workspace directoryWorkspace) error {
	const rerunHint = "run the same command again; it continues where this one has stopped"
	switch {
	case errors.Is(err, context.Canceled):
		return &commandError{
			errors.New("interrupted; a sealed range serves nothing until its reset ends"),
			exitError,
			rerunHint,
		}
	case errors.Is(err, loader.ErrUnavailable):
		return &commandError{err, exitUnavailable, `check "pollen ring status", and ` + rerunHint}
	case errors.Is(err, loader.ErrOtherReset):
		return &commandError{err, exitError, "finish it first, or name its ranges too"}
	case errors.Is(err, ring.ErrResetConflict):
		const hint = "let any other reset finish, and run the same command again; it also resets the ranges of both lists"
		return &commandError{err, exitError, hint}
	case errors.Is(err, ring.ErrReset):
		return &commandError{err, exitError, "another operator has reset the range since; let that command finish"}
	}
	return addHint(
		err,
		loader.ErrInvalidState,
		fmt.Sprintf("delete %s and run the command again, which loses no record", workspace),
	)
}

// outcomeTexts explain the outcomes of a reset.
var outcomeTexts = map[loader.Outcome]string{
	loader.OutcomeComplete:  "no saved write is lost",
	loader.OutcomeSurvivors: "no saved write is lost, unless too many of these members collude",
	loader.OutcomeRollback:  "serves the records that were found, which may be outdated",
	loader.OutcomeDiscarded: "each key is unavailable until its owner writes it again",
	loader.OutcomeNew:       "new and empty",
	loader.OutcomeStalled:   "NOT reset: it is stalled, and needs its members or a reset of its own",
}

func (c *ringResetCommand) printResults(results []loader.Result) error {
	if len(results) == 0 {
		return nil
	}
	var rows []string
	for _, r := range results {
		members := formatMemberCount(r.MemberCount, r.GroupSize)
		rows = append(rows, fmt.Sprintf("%s\t%s\t%d\t%s", r.Prefix, members, r.RecordCount, outcomeTexts[r.Outcome]))
	}
	summary := fmt.Sprintf("Added the reset to %s. Back that file up, and use it for every later change.\n", c.Network)
	return c.printResult(
		map[string]any{"ranges": results},
		formatReport(summary, "PREFIX\tMEMBERS\tENTRIES\tRESULT", rows),
	)
}

// directoryWorkspace is a loader.Workspace with one file for each name.
type directoryWorkspace string

func (w directoryWorkspace) acquireLock() (*flock.Flock, error) {
	err := os.MkdirAll(string(w), fileio.DirectoryMode)
	if err != nil {
		return nil, err
	}
	lock := flock.New(string(w) + ".lock")
	isLocked, err := lock.TryLock()
	if err == nil && !isLocked {
		err = fmt.Errorf("another \"pollen ring reset\" is using %s", w)
	}
	return lock, err
}

func (w directoryWorkspace) Read(name string) ([]byte, error) {
	data, err := os.ReadFile(filepath.Join(string(w), name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return data, err
}

func (w directoryWorkspace) Write(name string, data []byte) error {
	return fileio.Replace(filepath.Join(string(w), name), data, fileio.PrivateMode)
}
