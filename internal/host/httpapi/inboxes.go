package httpapi

import (
	"net/http"

	"pollen.example/pollen"
)

const maxLimitsSize = 1 << 10

func (a *peerAPI) createInbox(w http.ResponseWriter, r *http.Request) error {
	var limits pollen.InboxLimits
	err := readOptionalJSON(r, maxLimitsSize, &limits)
	if err == nil {
		err = a.client.CreateInbox(r.Context(), a.key, r.PathValue("name"), limits)
	}
	return writeResult(w, map[string]any{"address": pollen.Address{Owner: a.key.Owner(), Name: r.PathValue("name")}}, err)
}

func (a *peerAPI) issueTicket(w http.ResponseWriter, r *http.Request) error {
	address, err := a.parseAddress(selfOwner + "/" + r.PathValue("name"))
	if err != nil {
		return err
	}
	if !r.URL.Query().Has("label") {
		return newBadRequest("the query has no parameter label")
	}
	return WriteJSON(w, map[string]any{"ticket": a.client.IssueTicket(a.key, address.Name, r.URL.Query().Get("label"))})
}

func (a *peerAPI) appendEntry(w http.ResponseWriter, r *http.Request) error {
	var ticket pollen.Ticket
	address, err := a.parsePathAddress(r)
	if err == nil && r.URL.Query().Has("ticket") {
		err = ticket.UnmarshalText([]byte(r.URL.Query().Get("ticket")))
	}
	if err != nil {
		return err
	}
	value, err := readBody(r, pollen.MaxEntrySize)
	if err != nil {
		return err
	}
	id, err := a.client.AppendEntry(r.Context(), a.key, address, value, ticket)
	return writeResult(w, map[string]any{"id": id}, err)
}

func (a *peerAPI) listEntries(w http.ResponseWriter, r *http.Request) error {
	address, err := a.parsePathAddress(r)
	if err != nil {
		return err
	}
	entries, err := a.client.ListEntries(r.Context(), address)
	if err != nil {
		problem := convertToProblem(err)
		problem.Entries = entries
		return problem
	}
	return WriteJSON(w, map[string]any{"entries": entries})
}

func (a *peerAPI) discardOverflow(w http.ResponseWriter, r *http.Request) error {
	return writeResult(w, struct{}{}, a.client.DiscardOverflow(r.Context(), a.key, r.PathValue("name")))
}

func (a *peerAPI) acknowledgeEntries(w http.ResponseWriter, r *http.Request) error {
	texts := r.URL.Query()["entry"]
	if len(texts) == 0 {
		return newBadRequest("the query has no parameter entry")
	}
	ids := make([]pollen.EntryID, len(texts))
	for index, text := range texts {
		err := ids[index].UnmarshalText([]byte(text))
		if err != nil {
			return err
		}
	}
	return writeResult(w, struct{}{}, a.client.AcknowledgeEntries(r.Context(), a.key, r.PathValue("name"), ids...))
}

func (a *peerAPI) watchInbox(w http.ResponseWriter, r *http.Request) error {
	address, err := a.parsePathAddress(r)
	if err != nil {
		return err
	}
	quota, err := a.openQuota(w, r, 1)
	if err != nil {
		return err
	}
	defer quota.release()
	results, err := a.client.WatchInbox(r.Context(), address)
	if err == nil {
		streamResults(w, r, results)
	}
	return err
}
