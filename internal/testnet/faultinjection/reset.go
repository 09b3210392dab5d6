package faultinjection

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/operator/loader"
	"pollen.example/pollen/internal/testnet/simulate"
)

const (
	// maxCommandCount commands can run at once, and then sign conflicting lists.
	maxCommandCount = 2
	// resetTimeout is the time after the faults within which every reset must end.
	resetTimeout = 20 * time.Minute
	// resetDelay is the time after the faults for which the operator waits for a missing orderer.
	resetDelay = 15 * heartbeat
)

// resets is the state of the operator that holds the root key.
type resets struct {
	rootKey *identity.Key
	// savedResets is the list in the operator's network file.
	savedResets *ring.ResetList
	commands    []*resetCommand
}

// resetCommand is "pollen ring reset", which the operator repeats until it succeeds, unless it has refused to begin.
type resetCommand struct {
	*run
	index     int
	request   loader.Request
	workspace loader.MemoryWorkspace
	// process is nil between two attempts.
	process   *simulate.Peer
	hasSigned bool
	lastErr   error
}

// resetRange resets a range that may be serving or stalled, without any flag. So it must lose nothing.
func (r *run) resetRange() bool {
	if len(r.commands) > 0 && r.random.IntN(4) != 0 {
		return false
	}
	prefix := pickRandom(r.random, r.keys...).Prefix(pickRandom[uint8](r.random, 0, 1, maxDepth, maxDepth))
	return r.startCommand(loader.Request{Prefixes: []keyspace.Prefix{prefix}})
}

func (r *run) startCommand(request loader.Request) bool {
	for index := firstCommandIndex; index < firstCommandIndex+maxCommandCount; index++ {
		if !slices.ContainsFunc(r.commands, func(c *resetCommand) bool { return c.index == index }) {
			c := &resetCommand{run: r, index: index, request: request, workspace: loader.MemoryWorkspace{}}
			r.commands = append(r.commands, c)
			c.startProcess()
			return true
		}
	}
	return false
}

func (c *resetCommand) startProcess() {
	options := c.buildPeerOptions("loader", c.index)
	key, err := loader.LoadKey(c.workspace, identity.GenerateKey(options.Host.Random()))
	if err != nil {
		panic(err)
	}
	options.Node.Key, options.Node.Network.Resets = key, c.savedResets
	c.process = mustStartPeer(options)
	c.log("reset starts", "prefixes", c.request.Prefixes, "members_gone", c.request.MembersGone)
	loader.Start(loader.Options{
		Request: c.request, Env: options.Host, Network: options.Node.Network, Node: c.process.Node, LoaderKey: key, RootKey: c.rootKey,
		Workspace: c.workspace, SaveResets: c.saveResets, OnProgress: c.handleProgress,
	}, c.handleResult)
}

func (c *resetCommand) saveResets(list *ring.ResetList) error {
	c.hasSigned, c.savedResets = true, list
	c.ring.Resets, _ = c.ring.Resets.Merge(list)
	return nil
}

// handleProgress may kill the command within this step, and lose its state. It also does so to add a flag.
func (c *resetCommand) handleProgress(progress loader.Progress) {
	c.log("reset step", "step", progress.Step, "prefix", progress.Prefix)
	c.fireTriggers(stepReset)
	if progress.Step == loader.StepWait {
		c.fireTriggers(stepResetWait)
	}
	// After the faults no link fails, so the operator follows that advice. The flag excuses no loss.
	if c.haveFaultsEnded && strings.Contains(progress.Cause, loader.MembersFaultyFlag) {
		c.request.MembersFaulty = true
	} else if c.haveFaultsEnded || c.random.IntN(12) != 0 {
		return
	}
	process := c.process
	c.network.After(pickRandom(c.random, 0, c.drawDuration(4*c.maxDelay)), func() {
		if c.process != process {
			return
		}
		c.log("reset killed")
		c.result.OutcomeCounts["reset_killed"]++
		if c.random.IntN(3) == 0 {
			clear(c.workspace)
		}
		c.stopAndRepeat()
	})
}

func (c *resetCommand) handleResult(results []loader.Result, err error) {
	c.log("reset ended", "results", results, "error", err)
	for _, result := range results {
		c.result.OutcomeCounts["reset_"+string(result.Outcome)]++
	}
	c.lastErr = err
	if errors.Is(err, loader.ErrInvalidState) {
		c.monitor.ReportDefect("false refusal: the state of the reset is intact: %v", err)
	}
	if err != nil && (c.hasSigned || c.request.MembersGone) {
		c.stopAndRepeat()
		return
	}
	c.process.Crash()
	c.process, c.commands = nil, slices.DeleteFunc(c.commands, func(other *resetCommand) bool { return other == c })
}

func (c *resetCommand) stopAndRepeat() {
	c.process.Crash()
	c.process = nil
	c.scheduleAttempt()
}

// scheduleAttempt waits for the other commands, since two would replace each other's resets for ever.
func (c *resetCommand) scheduleAttempt() {
	c.network.After(c.drawDuration(2*heartbeat), func() {
		if slices.ContainsFunc(c.commands, func(other *resetCommand) bool { return other.process != nil }) {
			c.scheduleAttempt()
			return
		}
		if c.haveFaultsEnded && errors.Is(c.lastErr, loader.ErrNotPermitted) {
			c.addFlags(&c.request)
			c.addRefusedRanges()
		}
		c.startProcess()
	})
}

// addFlags gives request the flags that the erased disks call for. After the faults, every member that does not answer is
// gone or colludes. A rollback is excused only for a configuration that may have saved writes.
func (r *run) addFlags(request *loader.Request) {
	request.MembersGone = true
	// The command cannot tell whether the committed group of an abandoned reset has opened.
	for _, config := range append(r.listNeededConfigs(), r.monitor.ListUnserved(r.ring.Resets)...) {
		survivorCount := r.countSurvivors(config) - r.monitor.CountOldDisks(config)
		if survivorCount >= config.MinPromises() {
			continue
		}
		request.AcceptRollback = true
		if r.monitor.MayHaveSavedWrites(config) {
			r.monitor.ReportBrokenAssumption(config.Prefix, "%s is reset from %d honest members", config.Ref, survivorCount)
		}
	}
}

// addRefusedRanges names the stalled neighbours that the command has sealed, and that it may not roll back otherwise.
func (c *resetCommand) addRefusedRanges() {
	for _, config := range c.listNeededConfigs() {
		if strings.Contains(c.lastErr.Error(), fmt.Sprintf("add '%s' to", config.Prefix)) {
			c.request.Prefixes = keyspace.Union(append(c.request.Prefixes, config.Prefix))
		}
	}
}

// waitForCommands returns the ranges of the resets that have not ended in time.
func (r *run) waitForCommands() (unfinished []keyspace.Prefix) {
	if len(r.commands) > 0 {
		r.waitUntil(resetTimeout, func() bool { return len(r.commands) == 0 })
	}
	for _, c := range r.commands {
		r.log("reset unfinished", "prefixes", c.request.Prefixes, "error", c.lastErr)
		unfinished = append(unfinished, c.request.Prefixes...)
	}
	return unfinished
}

// resetStalledRanges is the operator's part after the faults, which ended at faultsEndAt. It resets a range among pending only if
// the faults have left that no way to recover, so it hides no defect.
func (r *run) resetStalledRanges(pending []keyspace.Prefix, faultsEndAt time.Duration) {
	if len(r.commands) > 0 || r.network.Now() < faultsEndAt+resetDelay {
		return
	}
	var request loader.Request
	for _, config := range r.listNeededConfigs() {
		lacksMajority := r.countSurvivors(config) < config.Majority()
		if !slices.ContainsFunc(pending, config.Prefix.Overlaps) || !lacksMajority && !r.lacksOrderer(config) {
			continue
		}
		if lacksMajority && !slices.ContainsFunc(r.depleted, config.Prefix.Overlaps) {
			r.monitor.ReportOpenBug(config.Prefix, "the successor %s has no majority of honest members", config.Ref)
		}
		request.Prefixes = append(request.Prefixes, config.Prefix)
	}
	if len(request.Prefixes) > 0 {
		r.result.OutcomeCounts["reset_needed"]++
		r.addFlags(&request)
		r.startCommand(request)
	}
}

// lacksOrderer reports whether a restore or a reset has replaced the party that config names for its recovery.
func (r *run) lacksOrderer(config *ring.Config) bool {
	orderer, _ := config.Orderer()
	return r.namesLostStore(config) || orderer.IsArbiter() && orderer.ResetNumber < r.ring.FindArbiterReset(config.Prefix)
}
