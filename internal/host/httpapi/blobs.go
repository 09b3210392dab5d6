package httpapi

import (
	"context"
	"net/http"

	"pollen.example/pollen"
)

func (a *peerAPI) parseBlobAddress(r *http.Request) (pollen.BlobAddress, error) {
	return pollen.ParseBlobAddress(a.replaceSelf(r.PathValue("owner") + "/" + r.PathValue("value_hash")))
}

func (a *peerAPI) getBlob(w http.ResponseWriter, r *http.Request) error {
	address, err := a.parseBlobAddress(r)
	if err != nil {
		return err
	}
	found, err := a.client.GetBlobAt(r.Context(), address)
	return writeValue(w, r, found, err)
}

func (a *peerAPI) postOwnBlob(w http.ResponseWriter, r *http.Request) error {
	value, expiry, err := readValue(r, pollen.MaxValueSize)
	if err != nil {
		return err
	}
	saved, err := runWrite(w, r, nil, func(ctx context.Context, options ...pollen.WriteOption) *pollen.PendingWrite {
		return a.client.StartPutBlob(ctx, a.key, value, append(options, expiry)...)
	})
	if err != nil {
		return err
	}
	return WriteJSON(w, saved.BlobAddress().Receipt())
}

func (a *peerAPI) putSignedBlob(w http.ResponseWriter, r *http.Request) error {
	address, err := a.parseBlobAddress(r)
	if err != nil {
		return err
	}
	var signed pollen.Record
	if err := ReadJSON(r, maxSignedRecordSize, &signed); err != nil {
		return err
	}
	if signed.Kind != pollen.KindBlob || address != signed.BlobAddress() {
		return newBadRequest("the record is a %s at %s, but the path names the blob %s", signed.Kind, signed.BlobAddress(), address)
	}
	_, err = runWrite(w, r, nil, func(ctx context.Context, options ...pollen.WriteOption) *pollen.PendingWrite {
		return a.client.StartPutSigned(ctx, &signed, append(options, pollen.FailIfNewer())...)
	})
	if err != nil {
		return err
	}
	return WriteJSON(w, address.Receipt())
}
