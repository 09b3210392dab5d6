package httpapi

import (
	"net/http"

	"pollen.example/pollen"
)

// blobReceipt is the answer to saving a blob or a large value.
type blobReceipt struct {
	Address   pollen.BlobAddress `json:"address"`
	Owner     pollen.Owner       `json:"owner"`
	ValueHash pollen.Hash        `json:"value_hash"`
}

func writeBlobReceipt(w http.ResponseWriter, address pollen.BlobAddress) error {
	return WriteJSON(w, blobReceipt{address, address.Owner, address.ValueHash})
}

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
	saved, err := runWrite(w, r, func() *pollen.PendingWrite { return a.client.StartPutBlob(r.Context(), a.key, value, expiry) })
	if err != nil {
		return err
	}
	return writeBlobReceipt(w, saved.BlobAddress())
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
	if _, err := runWrite(w, r, func() *pollen.PendingWrite { return a.client.StartPublish(r.Context(), &signed) }); err != nil {
		return err
	}
	return writeBlobReceipt(w, address)
}
