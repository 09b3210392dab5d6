package pollen_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"flag"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen"
)

var updateVectors = flag.Bool("update", false, "rewrite "+vectorsPath)

const vectorsPath = "testdata/record_vectors.json"

// vectorKey is the key of test 1 in RFC 8032, section 7.1.
var vectorKey = func() *pollen.Key {
	seed, _ := hex.DecodeString("9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60")
	return pollen.NewKeyFromSeed([32]byte(seed))
}()

type vector struct {
	Description string        `json:"description"`
	Record      pollen.Record `json:"record"`
	Hash        pollen.Hash   `json:"hash,omitzero"`
}

type vectorFile struct {
	NetworkID string   `json:"network_id"`
	Seed      string   `json:"seed"`
	Valid     []vector `json:"valid"`
	Invalid   []vector `json:"invalid"`
}

// newOfflineNetwork returns a network whose id repeats idByte. Nothing may be sent to it.
func newOfflineNetwork(t *testing.T, idByte string) *pollen.Network {
	const text = "version = 1\nid = %q\ngroup_size = 64\ngenesis_peers = 4\n[supervisor]\naddress = '127.0.0.1:7400'\nkey = %q"
	network, err := pollen.ParseNetwork(fmt.Appendf(nil, text, strings.Repeat(idByte, 32), vectorKey.Owner()))
	require.NoError(t, err)
	return network
}

func signDraft(t *testing.T, network *pollen.Network, key *pollen.Key, draft pollen.Record) *pollen.Record {
	signed, err := key.Sign(network, draft)
	require.NoError(t, err)
	return signed
}

func buildVectors(t *testing.T, network *pollen.Network) vectorFile {
	file := vectorFile{NetworkID: network.ID(), Seed: fmt.Sprintf("%x", vectorKey.Seed())}
	presence := pollen.Record{Name: "presence", Sequence: 7, ExpiresAt: time.Unix(1_800_000_000, 0), Value: []byte("online")}
	for _, draft := range []vector{
		{Description: "expiring value", Record: presence},
		{Description: "empty value, UTF-8 name, highest sequence", Record: pollen.Record{Name: "bücher/../🌼", Sequence: math.MaxUint64 - 1}},
		{Description: "revocation", Record: pollen.Record{Kind: pollen.KindRevocation, Name: "presence", Sequence: pollen.RevocationSequence}},
		{Description: "blob with an expiry", Record: pollen.Record{Kind: pollen.KindBlob, Sequence: 1, ExpiresAt: time.Unix(1800000000, 0), Value: []byte("manifest")}},
		{Description: "tombstone", Record: pollen.Record{Kind: pollen.KindTombstone, Name: "presence", Sequence: 8}},
		{Description: "blob", Record: pollen.Record{Kind: pollen.KindBlob, Sequence: 1, Value: []byte{0, 0xff, '\n'}}},
	} {
		signed := signDraft(t, network, vectorKey, draft.Record)
		file.Valid = append(file.Valid, vector{draft.Description, *signed, signed.Hash()})
	}
	addInvalid := func(description string, change func(*pollen.Record)) {
		changed := file.Valid[0].Record
		change(&changed)
		file.Invalid = append(file.Invalid, vector{Description: description, Record: changed})
	}
	addInvalid("changed value", func(r *pollen.Record) { r.Value = []byte("offline") })
	addInvalid("changed name", func(r *pollen.Record) { r.Name = "Presence" })
	addInvalid("changed sequence", func(r *pollen.Record) { r.Sequence++ })
	addInvalid("removed expiry", func(r *pollen.Record) { r.ExpiresAt = time.Time{} })
	addInvalid("other network", func(r *pollen.Record) { *r = *signDraft(t, newOfflineNetwork(t, "02"), vectorKey, presence) })
	return file
}

func TestRecordVectors(t *testing.T) {
	network := newOfflineNetwork(t, "01")
	actual, err := json.MarshalIndent(buildVectors(t, network), "", "  ")
	require.NoError(t, err)
	if *updateVectors {
		require.NoError(t, os.WriteFile(vectorsPath, append(actual, '\n'), 0o644))
	}
	expected, err := os.ReadFile(vectorsPath)
	require.NoError(t, err)
	require.JSONEq(t, string(expected), string(actual))

	var file vectorFile
	require.NoError(t, json.Unmarshal(expected, &file))
	for _, valid := range file.Valid {
		require.NoError(t, valid.Record.Verify(network), valid.Description)
		require.Equal(t, valid.Hash, valid.Record.Hash(), valid.Description)
	}
	for _, invalid := range file.Invalid {
		require.ErrorIs(t, invalid.Record.Verify(network), pollen.ErrInvalid, invalid.Description)
	}
	manual, err := os.ReadFile("docs/records.md")
	require.NoError(t, err)
	require.Contains(t, string(manual), file.Valid[0].Hash.String())
}

func TestExpiredRecordVerifiesWithoutItsValue(t *testing.T) {
	network := newOfflineNetwork(t, "01")
	pruned := signDraft(t, network, vectorKey, pollen.Record{Name: "a", Sequence: 1, ExpiresAt: time.Unix(5, 0), Value: []byte("x")})
	pruned.Value = nil
	require.NoError(t, pruned.Verify(network))
	require.Equal(t, vectorKey.Owner(), signDraft(t, network, vectorKey, *pruned).Owner, "a draft's ValueHash is ignored")
}

func TestParseAddress(t *testing.T) {
	owner := vectorKey.Owner()
	address, err := pollen.ParseAddress(strings.ToUpper(owner.String()) + "/A//b")
	require.NoError(t, err)
	require.Equal(t, pollen.Address{Owner: owner, Name: "A//b"}, address)
	for _, suffix := range []string{"", "/", "a/name", "/\xff", "/" + strings.Repeat("n", pollen.MaxNameSize+1)} {
		_, err := pollen.ParseAddress(owner.String() + suffix)
		require.ErrorIs(t, err, pollen.ErrInvalid, suffix)
	}
}

func TestKeyFileRoundTrip(t *testing.T) {
	path := filepath.Join(t.TempDir(), "keys", "owner.key")
	require.NoError(t, vectorKey.Save(path))
	require.ErrorIs(t, pollen.GenerateKey().Save(path), fs.ErrExist)
	loaded, err := pollen.LoadKey(path)
	require.NoError(t, err)
	require.Equal(t, vectorKey.Seed(), loaded.Seed())
	require.Equal(t, "key of "+vectorKey.Owner().String(), fmt.Sprint(loaded))
}

func FuzzRecordJSON(f *testing.F) {
	f.Add([]byte(`{"name":"a","sequence":1,"value":"eA==","signature":"` + strings.Repeat("A", 86) + `=="}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second pollen.Record
		if json.Unmarshal(data, &first) != nil {
			return
		}
		encoded, err := json.Marshal(first)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(encoded, &second))
		require.Equal(t, first.Hash(), second.Hash())
		require.True(t, bytes.Equal(first.Value, second.Value))
	})
}
