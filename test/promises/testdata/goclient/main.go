// Command goclient exposes the public Go API through the line protocol of library_test.go.
// Its arguments are the network file, the key file and the names to watch.
package main

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"log"
	"os"
	"time"

	"pollen.example/pollen"
)

type request struct {
	ID, ExpiresAt, TimeoutMs int64
	Name, Value              string
	IsWrite, IsTombstone     bool
	IsConditional            bool
	Base                     struct{ Hash string }
}

// output serializes the lines of concurrent calls.
var output = log.New(os.Stdout, "", 0)

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func printResult(id int64, result pollen.Result) {
	reply := map[string]any{"id": id, "result": result, "isOutcomeUnknown": errors.Is(result.Err, pollen.ErrOutcomeUnknown)}
	if errors.Is(result.Err, pollen.ErrPreconditionFailed) {
		reply["result"] = map[string]string{"outcome": "precondition_failed"}
	}
	output.Printf("%s", requireValue(json.Marshal(reply)))
}

// startCall starts a write before it returns, so that writes keep the order of their requests.
func startCall(ctx context.Context, client *pollen.Client, key *pollen.Key, r request) func() (*pollen.Record, error) {
	switch {
	case !r.IsWrite:
		return func() (*pollen.Record, error) {
			return client.Get(ctx, pollen.Address{Owner: key.Owner(), Name: r.Name})
		}
	case r.IsTombstone:
		return client.StartDelete(ctx, key, r.Name).Saved
	case r.IsConditional && r.Base.Hash == "":
		return client.StartPut(ctx, key, r.Name, []byte(r.Value), pollen.IfAbsent()).Saved
	case r.IsConditional:
		expected := pollen.Hash(requireValue(hex.DecodeString(r.Base.Hash)))
		return client.StartPut(ctx, key, r.Name, []byte(r.Value), pollen.IfVersion(expected)).Saved
	case r.ExpiresAt != 0:
		return client.StartPut(ctx, key, r.Name, []byte(r.Value), pollen.WithExpiry(time.Unix(r.ExpiresAt, 0))).Saved
	default:
		return client.StartPut(ctx, key, r.Name, []byte(r.Value)).Saved
	}
}

func main() {
	client := requireValue(pollen.Open(requireValue(pollen.LoadNetwork(os.Args[1])), pollen.Options{}))
	key := requireValue(pollen.LoadKey(os.Args[2]))
	var addresses []pollen.Address
	for _, name := range os.Args[3:] {
		addresses = append(addresses, pollen.Address{Owner: key.Owner(), Name: name})
	}
	go func() {
		for result := range requireValue(client.Watch(context.Background(), addresses...)) {
			printResult(0, result)
		}
	}()
	for decoder := json.NewDecoder(os.Stdin); ; {
		var r request
		if decoder.Decode(&r) != nil {
			return
		}
		ctx, cancel := context.WithTimeout(context.Background(), time.Duration(r.TimeoutMs)*time.Millisecond)
		awaitRecord := startCall(ctx, client, key, r)
		go func() {
			defer cancel()
			record, err := awaitRecord()
			printResult(r.ID, pollen.Result{Address: pollen.Address{Owner: key.Owner(), Name: r.Name}, Record: record, Err: err})
		}()
	}
}
