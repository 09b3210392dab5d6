package adversary

func init() {
	registerTactic(tactic{strategy: "corrupt_transfer", name: "omitted_records", occasion: "summary request", onReply: omitRecords})
	registerTactic(tactic{strategy: "corrupt_transfer", name: "mirrored_digest", occasion: "handoff", onRequest: mirrorDigest, onSend: suppressOwnDigest, isOneWay: true})
	registerTactic(tactic{strategy: "corrupt_transfer", name: "injected_records", occasion: "summary request", onRequest: injectRecords, onSend: suppressOwnDigest})
	registerTactic(tactic{strategy: "corrupt_transfer", name: "downgraded_records", occasion: "record request", onReply: downgradeRecords})
}
