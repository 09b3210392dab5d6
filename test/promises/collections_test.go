//go:build unix

package promises

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	inboxPath                      = "/v1/inboxes/self/promises"
	inboxInterval, accountInterval = 100 * time.Millisecond, 500 * time.Millisecond
	// keptSuffix ends the ids of the entries that are never acknowledged, so rotations must carry them.
	keptSuffix = "000000000"
)

// collectionCall is one call on the inbox or the account. Items are the values of entries, or a device's id.
type collectionCall struct {
	interval

	// Kind is "append", "acknowledge", "list", "put", "revoke" or "get".
	Kind      string
	Items     []string
	Succeeded bool
}

// collections is the workload on one inbox and one account. Each record of the account has its signer's id as its value.
type collections struct {
	*workload

	account string
	// callMutex guards the fields below.
	callMutex sync.Mutex
	calls     []collectionCall
	// devices holds the ids of the devices that commands sign for.
	devices []string
}

// record runs call, which may set the Items of its argument.
func (c *collections) record(kind string, items []string, call func(*collectionCall) bool) bool {
	recorded := collectionCall{interval: interval{Start: c.getTime()}, Kind: kind, Items: items}
	recorded.Succeeded = call(&recorded)
	recorded.End = c.getTime()
	c.callMutex.Lock()
	defer c.callMutex.Unlock()
	c.calls = append(c.calls, recorded)
	return recorded.Succeeded
}

// callPeer reports whether a random daemon has answered 200, and then decodes its body into result unless that is nil.
func (c *collections) callPeer(method, path, body string, result any) bool {
	ctx, cancel := context.WithTimeout(context.Background(), healTimeout)
	defer cancel()
	received, err := c.peers[mathrand.IntN(len(c.peers))].sendRequest(ctx, method, path, []byte(body))
	if text, isText := result.(*string); isText {
		*text, result = string(received.body), nil
	}
	return err == nil && received.status == http.StatusOK && (result == nil || json.Unmarshal(received.body, result) == nil)
}

func (w *workload) createCollections() *collections {
	c := &collections{workload: w}
	var created struct{ Account string }
	w.waitUntil(func() error {
		if !c.callPeer(http.MethodPut, inboxPath, `{"stranger_capacity": 4096, "work_bits": 8}`, nil) ||
			!c.callPeer(http.MethodPut, "/v1/accounts/self", fmt.Sprintf(`{"devices": [%q]}`, w.formatOwner()), &created) {
			return fmt.Errorf("the inbox %s or the account is not created", inboxPath)
		}
		return nil
	})
	c.account = created.Account
	return c
}

// startLoad runs the workload for at most maxDuration. stopLoad waits for the calls in flight.
func (c *collections) startLoad(maxDuration time.Duration) (stopLoad func()) {
	ctx, cancel := context.WithTimeout(context.Background(), maxDuration)
	var generators sync.WaitGroup
	generators.Go(func() { generateLoad(ctx, inboxInterval, maxRequestsInFlight, c.chooseInboxCall) })
	generators.Go(func() { generateLoad(ctx, accountInterval, maxCommandsInFlight, c.chooseAccountCall) })
	return func() {
		cancel()
		generators.Wait()
	}
}

func (c *collections) chooseInboxCall(random *mathrand.Rand) func() {
	if random.IntN(8) == 0 {
		return func() { c.drainInbox() }
	}
	value, path := rand.Text(), inboxPath+"?timeout="+c.chooseWriteTimeout(random).String()
	return func() {
		c.record("append", []string{value}, func(*collectionCall) bool { return c.callPeer(http.MethodPost, path, value, nil) })
	}
}

// drainInbox lists the inbox, and acknowledges most entries. It reports whether the listing has succeeded.
func (c *collections) drainInbox() bool {
	var values, query []string
	isListed := c.record("list", nil, func(call *collectionCall) bool {
		var listing struct {
			Entries []struct {
				ID    string
				Value []byte
			}
		}
		succeeded := c.callPeer(http.MethodGet, inboxPath, "", &listing)
		for _, entry := range listing.Entries {
			call.Items = append(call.Items, string(entry.Value))
			if !strings.HasSuffix(entry.ID, keptSuffix) {
				values, query = append(values, string(entry.Value)), append(query, "entry="+entry.ID)
			}
		}
		return succeeded
	})
	if len(values) > 0 {
		c.record("acknowledge", values, func(*collectionCall) bool {
			return c.callPeer(http.MethodDelete, inboxPath+"?"+strings.Join(query, "&"), "", nil)
		})
	}
	return isListed
}

func (c *collections) chooseAccountCall(random *mathrand.Rand) func() {
	c.callMutex.Lock()
	recent := slices.Clone(c.devices[max(len(c.devices)-2, 0):])
	c.callMutex.Unlock()
	switch choice := random.IntN(10); {
	case choice == 0 || len(recent) == 0:
		return c.replaceDevice
	case choice < 4:
		device := recent[random.IntN(len(recent))]
		return func() { c.putAsDevice(device) }
	case choice == 4:
		return func() { c.putAsOwner() }
	}
	return func() { c.getName() }
}

// replaceDevice adds a device, and revokes the previous one.
func (c *collections) replaceDevice() {
	keyPath := filepath.Join(c.directory, rand.Text()+".key")
	output, err := exec.Command(c.pollenPath, "keygen", "--key", keyPath).Output()
	device := strings.TrimSpace(string(output))
	if !assert.NoError(c.t, errors.Join(err, os.Rename(keyPath, filepath.Join(c.directory, device+".key")))) {
		return
	}
	c.callPeer(http.MethodPut, "/v1/accounts/self/devices/"+device, "", nil)
	c.callMutex.Lock()
	previous := c.devices[max(len(c.devices)-1, 0):]
	c.devices = append(c.devices, device)
	c.callMutex.Unlock()
	for _, stolen := range previous {
		c.record("revoke", []string{stolen}, func(*collectionCall) bool {
			return c.callPeer(http.MethodDelete, "/v1/accounts/self/devices/"+stolen, "", nil)
		})
	}
}

func (c *collections) putAsDevice(device string) {
	command := exec.Command(c.pollenPath, "put", "--network", c.filePath, "--key", filepath.Join(c.directory, device+".key"), "--account", c.account, "name")
	command.Stdin = strings.NewReader(device)
	c.record("put", []string{device}, func(*collectionCall) bool { return command.Run() == nil })
}

func (c *collections) putAsOwner() bool {
	return c.record("put", []string{c.formatOwner()}, func(*collectionCall) bool {
		return c.callPeer(http.MethodPut, "/v1/accounts/self/records/name", c.formatOwner(), nil)
	})
}

func (c *collections) getName() bool {
	return c.record("get", []string{""}, func(call *collectionCall) bool {
		return c.callPeer(http.MethodGet, "/v1/records/"+c.account+"/name", "", &call.Items[0])
	})
}

// audit requires that both collections work after the last fault.
func (c *collections) audit() {
	for range 2 {
		assert.True(c.t, c.drainInbox(), "the inbox is unavailable")
	}
	assert.True(c.t, c.putAsOwner() && c.getName(), "the account is unavailable")
}

// check saves the calls in the network's directory, and reports their violations.
func (c *collections) check() {
	encoded, err := json.Marshal(c.calls)
	require.NoError(c.t, errors.Join(err, os.WriteFile(filepath.Join(c.directory, "collections.json"), encoded, 0o600)))
	counts := map[string]int{}
	for _, call := range c.calls {
		if call.Succeeded {
			counts[call.Kind]++
		}
	}
	c.t.Logf("%d calls on collections, of which succeeded: %v", len(c.calls), counts)
	assert.Len(c.t, counts, 6)
	violations := checkCollections(c.calls)
	assert.Empty(c.t, violations[:min(len(violations), maxPrintedViolations)], "%d violations", len(violations))
}

// checkCollections returns the calls that break a promise of docs/inboxes.md or docs/accounts.md.
func checkCollections(calls []collectionCall) (violations []string) {
	type subject struct{ kind, item string }
	// began and succeeded hold the earliest start of a call, and the earliest end of a successful one.
	began, succeeded := map[subject]time.Duration{}, map[subject]time.Duration{}
	for _, call := range calls {
		for _, item := range call.Items {
			key := subject{call.Kind, item}
			began[key] = min(cmp.Or(began[key], call.Start), call.Start)
			if call.Succeeded {
				succeeded[key] = min(cmp.Or(succeeded[key], call.End), call.End)
			}
		}
	}
	isBefore := func(at, limit time.Duration) bool { return at != 0 && at < limit }
	for _, call := range calls {
		report := func(isViolated bool, problem, item string) {
			if isViolated && call.Succeeded {
				violations = append(violations, fmt.Sprintf("%s: %s %q at %s", problem, call.Kind, item, call.Start))
			}
		}
		for index, item := range call.Items {
			isList := call.Kind == "list"
			report(isList && !isBefore(began[subject{"append", item}], call.End), "invented", item)
			report(isList && isBefore(succeeded[subject{"acknowledge", item}], call.Start), "revived", item)
			report(isList && slices.Contains(call.Items[:index], item), "duplicated", item)
			report(call.Kind == "get" && !isBefore(began[subject{"put", item}], call.End), "invented", item)
			report((call.Kind == "get" || call.Kind == "put") && isBefore(succeeded[subject{"revoke", item}], call.Start), "revoked", item)
		}
		for key, savedAt := range succeeded {
			isExpected := call.Kind == "list" && key.kind == "append" && savedAt < call.Start && !isBefore(began[subject{"acknowledge", key.item}], call.End)
			report(isExpected && !slices.Contains(call.Items, key.item), "omitted", key.item)
		}
	}
	return violations
}

func TestCheckerFindsPlantedViolationsOfCollections(t *testing.T) {
	newCall := func(start time.Duration, kind string, items ...string) collectionCall {
		return collectionCall{interval{start, start + 1}, kind, items, true}
	}
	valid := []collectionCall{
		newCall(10, "append", "a"), newCall(10, "append", "b"), newCall(20, "list", "a", "b"), newCall(30, "acknowledge", "a"), newCall(40, "list", "b"),
		newCall(10, "put", "laptop"), newCall(20, "get", "laptop"), newCall(30, "revoke", "laptop"),
	}
	require.Empty(t, checkCollections(valid))
	for expected, planted := range map[string]collectionCall{
		"omitted: list": newCall(50, "list"), "revived: list": newCall(50, "list", "a", "b"), "invented: list": newCall(50, "list", "b", "c"),
		"duplicated: list": newCall(50, "list", "b", "b"), "invented: get": newCall(50, "get", "phone"),
		"revoked: get": newCall(50, "get", "laptop"), "revoked: put": newCall(50, "put", "laptop"),
	} {
		violations := checkCollections(append(slices.Clone(valid), planted))
		require.Len(t, violations, 1, expected)
		require.Contains(t, violations[0], expected)
	}
}
