package agent

import (
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/driver"
)

// inspectStores asks each member of the known route of request.Key for its stored record, which a member supplies in any state.
func (a *Agent) inspectStores(request driver.Request, reply func(driver.Reply)) {
	proof := a.node.Router.Find(request.Key)
	if proof == nil {
		reply(driver.Reply{Route: "none"})
		return
	}
	config, query := proof.Config(), &message.RecordBatchRequest{Keys: []keyspace.Key{request.Key}}
	result, pendingCount := driver.Reply{Route: config.String()}, config.Size()
	for slot := range config.Size() {
		rpc.Call(a.node.Transport, config.Contact(slot), query, rpc.CallOptions{Timeout: request.Timeout / 2}, func(batch *message.RecordBatch, err error) {
			switch {
			case err != nil:
			case len(batch.Records) > 0 && batch.Records[0].Key() == request.Key:
				result.Versions = append(result.Versions, listVersions(batch.Records[0])...)
			default:
				result.Versions = append(result.Versions, driver.Version{})
			}
			pendingCount--
			if pendingCount == 0 {
				reply(result)
			}
		})
	}
}
