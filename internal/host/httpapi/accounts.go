package httpapi

import (
	"context"
	"net/http"
	"strings"

	"pollen.example/pollen"
)

const maxDevicesSize = 16 << 10

// parsePathOwner returns the path parameter name, in which "self" stands for own.
func parsePathOwner(r *http.Request, name string, own pollen.Owner) (pollen.Owner, error) {
	if strings.EqualFold(r.PathValue(name), selfOwner) {
		return own, nil
	}
	owner, err := pollen.ParseOwner(r.PathValue(name))
	if err != nil {
		return owner, newBadRequest("%s %v", name, err)
	}
	return owner, nil
}

func writeResult[T any](w http.ResponseWriter, result T, err error) error {
	if err != nil {
		return err
	}
	return WriteJSON(w, result)
}

func (a *peerAPI) createAccount(w http.ResponseWriter, r *http.Request) error {
	var request struct {
		Devices []pollen.Owner `json:"devices"`
	}
	err := readOptionalJSON(r, maxDevicesSize, &request)
	if err != nil {
		return err
	}
	created, err := a.client.CreateAccount(r.Context(), a.key, request.Devices...)
	return writeResult(w, created, err)
}

func (a *peerAPI) deleteAccount(w http.ResponseWriter, r *http.Request) error {
	return writeResult(w, struct{}{}, a.client.DeleteAccount(r.Context(), a.key))
}

// changeDevice returns the handler that applies change to the device in the path.
func (a *peerAPI) changeDevice(change func(*pollen.Client, context.Context, *pollen.Key, pollen.Owner) (*pollen.Account, error)) Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		device, err := parsePathOwner(r, "device", a.key.Owner())
		if err != nil {
			return err
		}
		changed, err := change(a.client, r.Context(), a.key, device)
		return writeResult(w, changed, err)
	}
}

func (a *peerAPI) getAccount(w http.ResponseWriter, r *http.Request) error {
	id, err := parsePathOwner(r, "account", a.key.Account())
	if err != nil {
		return err
	}
	found, err := a.client.GetAccount(r.Context(), id)
	return writeResult(w, found, err)
}

func (a *peerAPI) listRecords(w http.ResponseWriter, r *http.Request) error {
	id, err := parsePathOwner(r, "account", a.key.Account())
	if err != nil {
		return err
	}
	results, err := a.client.ListRecords(r.Context(), id)
	if err != nil {
		problem := convertToProblem(err)
		problem.Results = results
		return problem
	}
	return WriteJSON(w, map[string]any{"results": results})
}

// parseAccountOptions returns the option for the account in the path, if that has one.
func (a *peerAPI) parseAccountOptions(r *http.Request) ([]pollen.WriteOption, error) {
	if !strings.HasPrefix(r.URL.Path, "/v1/accounts/") {
		return nil, nil
	}
	id, err := parsePathOwner(r, "account", a.key.Account())
	return []pollen.WriteOption{pollen.InAccount(id)}, err
}
