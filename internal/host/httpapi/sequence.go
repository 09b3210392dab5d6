package httpapi

import (
	"cmp"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"
)

// chosenFields are those of a record that an application needs from the network to sign it itself.
type chosenFields struct {
	Sequence  uint64 `json:"sequence,string,omitzero"`
	ExpiresAt int64  `json:"expires_at,string,omitzero"`
}

func (a *peerAPI) getNextSequence(w http.ResponseWriter, r *http.Request) error {
	address, addressErr := a.parsePathAddress(r)
	lifetime, lifetimeErr := parseSeconds(r, "expires_in", maxLifetimeSeconds)
	// No write needs a ballot, so the response never has one.
	_, ballotErr := parseChoice(r, "ballot", "false", "true")
	if err := cmp.Or(addressErr, lifetimeErr, ballotErr); err != nil {
		return err
	}
	var chosen chosenFields
	queries, ctx := errgroup.WithContext(r.Context())
	queries.Go(func() (err error) {
		chosen.Sequence, err = a.client.GetNextSequence(ctx, address)
		return err
	})
	if lifetime > 0 {
		queries.Go(func() error {
			now, err := a.client.GetNetworkTime(ctx, address)
			chosen.ExpiresAt = now.Round(time.Second).Unix() + lifetime
			return err
		})
	}
	if err := queries.Wait(); err != nil {
		return err
	}
	return WriteJSON(w, chosen)
}

func (a *peerAPI) getExpiry(w http.ResponseWriter, r *http.Request) error {
	lifetime, err := parseSeconds(r, "expires_in", maxLifetimeSeconds)
	if err != nil {
		return err
	}
	if lifetime == 0 {
		return newBadRequest("expires_in is absent, expected seconds from 1 to %d", maxLifetimeSeconds)
	}
	expiresAt, err := a.client.GetExpiry(r.Context(), time.Duration(lifetime)*time.Second)
	if err != nil {
		return err
	}
	return WriteJSON(w, chosenFields{ExpiresAt: expiresAt.Unix()})
}
