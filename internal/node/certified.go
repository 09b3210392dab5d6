package node

import (
	"time"

	"pollen.example/pollen/internal/capabilities"
	"pollen.example/pollen/internal/certified/addresstoken"
	"pollen.example/pollen/internal/certified/certifier"
	"pollen.example/pollen/internal/certified/reader"
	"pollen.example/pollen/internal/certified/referral"
	"pollen.example/pollen/internal/certified/timesync"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

// getCapabilities returns what a peer can do with its own copy of network. The commit wait does not depend on it.
func getCapabilities(network *ring.Network) capabilities.Set {
	if network.Timing.CertificateLifetime == 0 {
		return 0
	}
	return capabilities.Certify
}

// startCertifiedReads adds the state machines of certified reads, if the network uses them.
func (n *Node) startCertifiedReads(options Options, messenger rpc.Transport, mux *rpc.Mux) {
	e, network := options.Env, options.Network
	if getCapabilities(network)&capabilities.Certify == 0 {
		return
	}
	timeService := timesync.New(e, n.getLookupTransport(messenger), network, n.Router)
	var tokens *addresstoken.Service
	if n.Groups != nil {
		tokens = addresstoken.New(e, messenger, network, timeService)
	}
	certifiedReader := reader.New(e, messenger, network, n.Router, n.Router.Ranker(), timeService, tokens)
	n.Client.UseCertifiedReads(certifiedReader)
	if n.Groups != nil {
		timeService.ServePeers(messenger, mux)
		n.Groups.SetReadProbe(func(key keyspace.Key, timeout time.Duration, onAnswer func()) {
			certifiedReader.Read(reader.Request{Key: key, Timeout: timeout}, func(_ reader.Answer, err error) {
				if err == nil {
					onAnswer()
				}
			})
		})
		referrer := &referral.Referrer{Env: e, SuggestCaches: n.Client.Aggregation().SuggestCaches}
		certifiedReader.ServeCache(mux, referrer)
		signer := certifier.New(certifier.Options{
			Env: e, Transport: messenger, Mux: mux, Network: network, Key: options.Key, Store: options.Store,
			Sync: n.Groups.GetSyncService(), Time: timeService, ListConfigs: n.Groups.ListReadableConfigs,
			Tokens: tokens, Referrer: referrer, OmitUnacknowledged: n.Groups.OmitUnacknowledged,
		})
		n.Groups.SetCheckpointObserver(signer.AddHandoffState)
	}
}
