package httpapi

import (
	"net/http"
	"strings"

	"pollen.example/pollen"
)

// blobAddress is the address of a blob, and the answer to saving one.
type blobAddress struct {
	Owner     pollen.Owner `json:"owner"`
	ValueHash pollen.Hash  `json:"value_hash"`
}

func (a *peerAPI) parseBlobAddress(r *http.Request) (address blobAddress, err error) {
	address.Owner = a.key.Owner()
	if text := r.PathValue("owner"); !strings.EqualFold(text, selfOwner) {
		if address.Owner, err = pollen.ParseOwner(text); err != nil {
			return address, newBadRequest("owner: %v", err)
		}
	}
	address.ValueHash, err = pollen.ParseHash(r.PathValue("value_hash"))
	return address, err
}

func (a *peerAPI) getBlob(w http.ResponseWriter, r *http.Request) error {
	address, err := a.parseBlobAddress(r)
	if err != nil {
		return err
	}
	found, err := a.client.GetBlob(r.Context(), address.Owner, address.ValueHash)
	return writeValue(w, r, found, err)
}

func (a *peerAPI) postOwnBlob(w http.ResponseWriter, r *http.Request) error {
	value, err := readBody(r, pollen.MaxValueSize)
	if err != nil {
		return err
	}
	saved, err := runWrite(w, r, func() *pollen.PendingWrite { return a.client.StartPutBlob(r.Context(), a.key, value) })
	if err != nil {
		return err
	}
	return WriteJSON(w, blobAddress{saved.Owner, saved.ValueHash})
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
	if signed.Kind != pollen.KindBlob || address != (blobAddress{signed.Owner, signed.ValueHash}) {
		return newBadRequest("the record is a %s of %s with value_hash %s, which is not the blob in the path", signed.Kind, signed.Owner, signed.ValueHash)
	}
	if _, err := runWrite(w, r, func() *pollen.PendingWrite { return a.client.StartPublish(r.Context(), &signed) }); err != nil {
		return err
	}
	return WriteJSON(w, address)
}
