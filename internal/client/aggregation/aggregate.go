package aggregation

import (
	"net/netip"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/lru"
	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// attestationSize is the usual size of an Attestation without its record, in bytes.
	attestationSize = 3200
	// maxPendingNonces limits the unanswered requests for one key, whatever the upload limit.
	maxPendingNonces = 1 << maxTreeDepth
	// maxTreeDepth is the number of hashes that one tier can add to a path.
	maxTreeDepth = 7
	// maxAggregatedKeys limits the pairs of key and tier for which a peer keeps a record.
	maxAggregatedKeys = 64
	// aggregationPercent is the share of the upload limit that a peer spends as an aggregator.
	aggregationPercent = 75
	// One source gets at most 1/sourceShareDivisor of that budget, and of its backlog.
	sourceShareDivisor = 2
	// maxSources limits the sources whose usage a peer remembers.
	maxSources = 256
	// rootInterval and leafInterval are the shortest times between two batches of one key.
	rootInterval = 400 * time.Millisecond
	leafInterval = 400 * time.Millisecond
	// Above these utilizations of its processor, a leaf and a root leave a request to others unless it is forced.
	maxLeafUtilization, maxRootUtilization = 0.92, 0.85
	// A root takes no further leaf from fullRootUpload of its uplink, and loses some above maxRootUpload.
	fullRootUpload, maxRootUpload = 0.6, 0.8
	// A request is refused while the accepted work, or the upload queue, exceeds the limit for its
	// sender and receiver. A root keeps its last capacity for leaves.
	maxReaderToRootBacklog = 200 * time.Millisecond
	maxReaderToLeafBacklog = 350 * time.Millisecond
	maxLeafToRootBacklog   = 550 * time.Millisecond
	// maxRefusalDelay is the length of the upload queue above which even refusals are omitted.
	maxRefusalDelay = 700 * time.Millisecond
)

// aggregator serves the readers of hot keys with one attestation for each batch of requests.
type aggregator struct {
	client *Client
	// uploadRate is the upload budget, and upload holds the accepted work at that rate.
	uploadRate ratelimit.ByteRate
	upload     ratelimit.Bucket
	// sourceUploads holds the work of each source, at its share of uploadRate.
	sourceUploads *lru.Cache[netip.AddrPort, ratelimit.Bucket]
	batchers      *lru.Cache[batcherKey, *batcher]
}

type batcherKey struct {
	key    keyspace.Key
	isRoot bool
}

// batcher serves the requests for one key in one tier.
type batcher struct {
	queue *nonceQueue
	// upstream is nil for a root.
	upstream *upstream
	// answered is the latest attestation that was passed on, and recipients are its receivers.
	answered   *message.Attestation
	recipients []identity.ID
}

// Serve registers in mux the handler with which the peer acts as an aggregator, within
// a share of uploadLimit bytes per second. Members behind NAT open a mapping to the result of getAddress.
func (c *Client) Serve(mux *rpc.Mux, uploadLimit int, getAddress func() netip.AddrPort) (setUploadLimit func(int)) {
	c.getAddress = getAddress
	batchers := lru.New[batcherKey, *batcher](maxAggregatedKeys)
	a := &aggregator{client: c, batchers: batchers, sourceUploads: lru.New[netip.AddrPort, ratelimit.Bucket](maxSources)}
	a.setUploadLimit(uploadLimit)
	rpc.Handle(mux, a.handleRequest)
	return a.setUploadLimit
}

func (a *aggregator) setUploadLimit(bytesPerSecond int) {
	a.uploadRate.PerSecond = max(bytesPerSecond/100*aggregationPercent, 1)
}

func (a *aggregator) handleRequest(request *rpc.Request, m *message.AttestRequest) {
	// An aggregator has an address, so a relayed request is misdirected.
	if !request.Address.IsValid() && !request.IsLocal {
		return
	}
	// A congested link would delay even a refusal beyond the timeout of the requester.
	if a.client.transport.IsLinkCongested() || !request.Admit(overload.Work{Class: overload.ClassRead}) {
		return
	}
	if !m.IsForced && a.isBusy(request, m) {
		request.Reply(&message.Busy{})
		return
	}
	maxBacklog := maxReaderToLeafBacklog
	if m.IsFromLeaf {
		maxBacklog = maxLeafToRootBacklog
	} else if m.Tier == message.TierRoot {
		maxBacklog = maxReaderToRootBacklog
	}
	now := a.client.env.Now()
	sourceUpload, _ := a.sourceUploads.Get(getSource(request))
	if max(a.upload.GetBacklog(now), sourceShareDivisor*sourceUpload.GetBacklog(now), a.client.transport.GetQueueDelay()) > maxBacklog {
		a.refuseRequest(request, m)
		return
	}
	b := a.openBatcher(batcherKey{m.Key, m.Tier == message.TierRoot})
	if m.Tier == message.TierLeaf {
		b.upstream.servesLastTier = true
	}
	switch {
	case isBlob(b.queue.held):
		a.chargeBytes(attestationSize/2 + len(b.queue.held.Value))
		a.chargeSource(request, attestationSize/2+len(b.queue.held.Value))
		request.Reply(&message.Attestation{Record: b.queue.held})
	case len(b.queue.pending) >= maxPendingNonces:
		a.refuseRequest(request, m)
	default:
		a.chargeBytes(attestationSize)
		a.chargeSource(request, attestationSize)
		ack, memberCount := &message.AttestAck{DelayMillis: message.ToMillis(b.queue.interval + b.queue.fetchTime)}, ring.MaxGroupSize
		ack.BatchMillis = message.ToMillis(max(b.queue.nextBatchAt-now, 0))
		if keyGroup := a.client.router.FindRoute(m.Key); keyGroup != nil {
			ack.Ref, memberCount = keyGroup.Config.Ref, keyGroup.Config.Size()
		}
		if startsBatch := b.queue.cancelBatch == nil; startsBatch && m.Tier == message.TierRoot {
			a.chargeSource(request, memberCount*signRequestSize)
		}
		request.Reply(ack)
		var cancelTimeout env.Cancel
		withdraw := b.queue.addNonce(m.Nonce, func(result attested, path []ring.Hash) {
			cancelTimeout()
			a.sendAttestation(b, request, result, path)
		})
		cancelTimeout = a.client.env.After(attestTimeout, withdraw)
	}
}

// isBusy reports whether another aggregator should serve m. A root with a full uplink takes no further leaf, and loses its own one by one.
func (a *aggregator) isBusy(request *rpc.Request, m *message.AttestRequest) bool {
	e, upload := a.client.env, a.client.transport.GetUploadUtilization()
	if m.Tier != message.TierRoot {
		return e.GetProcessorUtilization() > maxLeafUtilization
	}
	isKnown := a.sourceUploads.Contains(getSource(request))
	return e.GetProcessorUtilization() > maxRootUtilization || m.IsFromLeaf && upload > fullRootUpload && (!isKnown || e.Random().Float64() < upload-maxRootUpload)
}

// refuseRequest sends a reader to the next tier.
func (a *aggregator) refuseRequest(request *rpc.Request, m *message.AttestRequest) {
	if a.client.transport.GetQueueDelay() >= maxRefusalDelay {
		return
	}
	refusal := &message.KeyHot{}
	if !m.IsFromLeaf && m.Tier < message.TierLeaf {
		refusal = a.client.BuildHint(m.Key, m.Tier+1, 1, 0)
	}
	request.Reply(refusal)
}

func (a *aggregator) chargeBytes(byteCount int) {
	a.upload.Charge(a.client.env.Now(), a.uploadRate.ComputeCost(byteCount))
}

// getSource keeps the port only on loopback, where the peers of a local network share one address.
func getSource(request *rpc.Request) netip.AddrPort {
	if request.Address.Addr().IsLoopback() {
		return request.Address
	}
	return netip.AddrPortFrom(ratelimit.GetSource(request.Address).Addr(), 0)
}

// chargeSource accounts for work that request causes, unless it is the local peer's.
func (a *aggregator) chargeSource(request *rpc.Request, byteCount int) {
	if request.IsLocal {
		return
	}
	source := getSource(request)
	upload, _ := a.sourceUploads.Get(source)
	upload.Charge(a.client.env.Now(), sourceShareDivisor*a.uploadRate.ComputeCost(byteCount))
	a.sourceUploads.Add(source, upload)
}

func (a *aggregator) openBatcher(id batcherKey) *batcher {
	b, found := a.batchers.Get(id)
	if !found {
		b = a.newBatcher(id)
		a.batchers.Add(id, b)
	}
	return b
}

func (a *aggregator) newBatcher(id batcherKey) *batcher {
	if !id.isRoot {
		u := a.client.newUpstream(id.key, leafInterval)
		u.isLeaf, u.usesDirectory = true, true
		return &batcher{queue: u.queue, upstream: u}
	}
	q := &nonceQueue{client: a.client, key: id.key, interval: rootInterval}
	voters := new(voterScores)
	q.fetch = func(root ring.Hash, onDone func(attested)) env.Cancel {
		keyGroup := a.client.router.FindRoute(id.key)
		if keyGroup == nil {
			return a.client.router.Await(id.key, routing.SearchOptions{}, func(*routing.Route) { q.scheduleBatch(0) })
		}
		queried := voters.chooseVoters(keyGroup.Config, a.client.env.Random())
		a.chargeBytes(queried.Count() * signRequestSize)
		return a.client.collectAttestation(keyGroup, queried, root, q, func(result attested) {
			voters.addOutcome(keyGroup.Config.Ref, queried, result)
			onDone(result)
		})
	}
	return &batcher{queue: q}
}

// sendAttestation answers request, whose nonce has path within its batch. A sender's newest
// request covers its older ones, so each sender gets one copy.
func (a *aggregator) sendAttestation(b *batcher, request *rpc.Request, result attested, path []ring.Hash) {
	if b.answered != result.Attestation {
		b.answered, b.recipients = result.Attestation, nil
	}
	if slices.Contains(b.recipients, request.From) {
		a.chargeBytes(-attestationSize)
		return
	}
	b.recipients = append(b.recipients, request.From)
	reply := &message.Attestation{Path: slices.Concat(path, result.Path), Sets: result.Sets}
	if getVersion(result.record).Compare(request.Message.(*message.AttestRequest).Known) > 0 {
		reply.Record = result.record
		a.chargeBytes(len(result.record.Value))
	}
	request.Reply(reply)
}
