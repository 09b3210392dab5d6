package httpapi_test

import (
	"bufio"
	"encoding/base64"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyfile"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/wire"
	"pollen.example/pollen/internal/host/daemon"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/pollentest"
)

func (a *apiTest) testInboxes(t *testing.T) {
	const path = "/v1/inboxes/self/a%2Fb"
	list := call{operation: "listEntries", target: path}
	appendEntry := func(expectedStatus int, query, value string) string {
		return a.expect(t, expectedStatus, call{operation: "appendEntry", target: path + query, body: value}).body
	}
	a.expect(t, 404, list)
	appendEntry(404, "", "early")
	a.expect(t, 400, call{operation: "createInbox", target: path, body: `{"work_bits": 25}`})
	created := a.expect(t, 200, call{operation: "createInbox", target: path})
	require.JSONEq(t, `{"entries": []}`, a.expect(t, 200, list).body)
	_, stream := a.open(t, "GET", call{operation: "watchInbox", target: "/v1/inbox-events/self/a%2Fb"}, 200)
	events := bufio.NewScanner(stream)
	require.True(t, events.Scan())
	require.Equal(t, `data: {"entries":[],"outcome":"ok"}`, events.Text())

	id := decodeJSON[pollen.Entry](t, appendEntry(200, "", "hello")).ID
	for range 2 {
		require.True(t, events.Scan())
	}
	require.Contains(t, events.Text(), id.String())
	entries := decodeJSON[pollen.InboxResult](t, a.expect(t, 200, list).body).Entries
	owner := decodeJSON[map[string]pollen.Address](t, created.body)["address"].Owner
	require.Equal(t, []pollen.Entry{{ID: id, Sender: owner, Value: []byte("hello")}}, entries)

	a.expect(t, 200, call{operation: "createInbox", target: path, body: `{"stranger_capacity": 1}`})
	appendEntry(429, "", "too many")
	appendEntry(413, "", strings.Repeat("x", pollen.MaxEntrySize+1))
	appendEntry(400, "?ticket=short", "")
	ticket := decodeJSON[map[string]string](t, a.expect(t, 200, call{operation: "issueTicket", target: "/v1/inbox-tickets/self/a%2Fb?label=bob"}).body)
	second := decodeJSON[pollen.Entry](t, appendEntry(200, "?ticket="+ticket["ticket"], strings.Repeat("x", pollen.MaxEntrySize))).ID

	a.expect(t, 200, call{operation: "discardOverflow", target: "/v1/inbox-overflow/self/a%2Fb"})
	require.Len(t, decodeJSON[pollen.InboxResult](t, a.expect(t, 200, list).body).Entries, 2)

	for _, query := range []string{"", "?entry=12", "?entry=" + pollen.EntryID{}.String()} {
		a.expect(t, 400, call{operation: "acknowledgeEntries", target: path + query})
	}
	a.expect(t, 200, call{operation: "acknowledgeEntries", target: path + "?entry=" + id.String() + "&entry=" + second.String()})
	require.JSONEq(t, `{"entries": []}`, a.expect(t, 200, list).body)
}

// storeFlood gives the only peer floodSize entries for its new inbox name, as a handoff that merges a flood does.
func (a *apiTest) storeFlood(t *testing.T, name string, floodSize uint64) {
	status := decodeJSON[struct{ Owner pollen.Owner }](t, a.expect(t, 200, call{operation: "getStatus", target: "/v1/status"}).body)
	host, owner, sender := (*daemon.Daemon)(a.network.Peers[0].Client), identity.ID(status.Owner), keyfile.Generate()
	for nonce := range floodSize {
		envelope := record.SignEnvelope(host.Network().ID, record.DeriveInboxKey(owner, name), sender, nil, nonce, nil)
		draft := record.Record{Kind: record.KindEntry, Owner: owner, Name: name, Value: wire.Encode(envelope)}
		draft.Sequence = record.BuildInboxSequence(1+record.OpenGenerationCount, record.StateAppended)
		entry, err := record.Sign(draft, host.Network().ID, sender)
		require.NoError(t, err)
		host.Do(func(n *node.Node) { _, err = n.GetStore().Put(entry) })
		require.NoError(t, err)
	}
}

func TestOverfullInboxIsUnavailableWithSomeEntries(t *testing.T) {
	slowtest.Skip(t)
	const path, floodSize = "/v1/inboxes/self/flooded", 520
	a := newAPITest(t, pollentest.Options{PeerCount: 1})
	a.expect(t, 200, call{operation: "createInbox", target: path, body: `{"stranger_capacity": 1}`})
	a.storeFlood(t, "flooded", floodSize)
	ticket := decodeJSON[map[string]string](t, a.expect(t, 200, call{operation: "issueTicket", target: "/v1/inbox-tickets/self/flooded?label=bob"}).body)
	id := decodeJSON[pollen.Entry](t, a.expect(t, 200, call{operation: "appendEntry", target: path + "?ticket=" + ticket["ticket"], body: "contact"}).body).ID

	list := call{operation: "listEntries", target: path}
	// The JavaScript client's test has a fake peer that sends these fields.
	type listing struct {
		Code    string              `json:"code"`
		Entries []map[string]string `json:"entries"`
	}
	owner := decodeJSON[struct{ Owner string }](t, a.expect(t, 200, call{operation: "getStatus", target: "/v1/status"}).body).Owner
	expectedEntry := map[string]string{"id": id.String(), "sender": owner, "value": base64.StdEncoding.EncodeToString([]byte("contact"))}
	incomplete := decodeJSON[listing](t, a.expect(t, 503, list).body)
	require.Equal(t, "unavailable", incomplete.Code)
	require.Contains(t, incomplete.Entries, expectedEntry)
	a.expect(t, 200, call{operation: "discardOverflow", target: "/v1/inbox-overflow/self/flooded"})
	require.Equal(t, []map[string]string{expectedEntry}, decodeJSON[listing](t, a.expect(t, 200, list).body).Entries)
}
