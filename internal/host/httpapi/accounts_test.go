package httpapi_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen"
)

func (a *apiTest) testAccounts(t *testing.T) {
	const path = "/v1/accounts/self"
	put := call{operation: "putAccountRecord", target: path + "/records/a%2Fb?expires_in=60", body: "value"}
	list := call{operation: "listRecords", target: path + "/records"}
	a.expect(t, 404, list)
	a.expect(t, 404, call{operation: "addDevice", target: path + "/devices/self"})
	a.expect(t, 400, call{operation: "getAccount", target: "/v1/accounts/" + pollen.GenerateKey().Owner().String()})
	id := decodeJSON[pollen.Account](t, a.expect(t, 200, call{operation: "createAccount", target: path}).body).ID
	require.Contains(t, a.expect(t, 409, put).body, `"signer_revoked"`)
	a.expect(t, 400, call{operation: "addDevice", target: path + "/devices/" + id.String()})
	a.expect(t, 200, call{operation: "addDevice", target: path + "/devices/self"})
	require.Len(t, decodeJSON[pollen.Account](t, a.expect(t, 200, call{operation: "getAccount", target: "/v1/accounts/" + id.String()}).body).Devices, 1)

	a.expect(t, 200, put)
	get := newGet(id.String() + "/a%2Fb")
	require.Equal(t, "value", a.expect(t, 200, get).body)
	a.expect(t, 412, call{put.operation, put.target, "", []string{"If-None-Match", "*"}})
	a.expect(t, 200, call{operation: "deleteAccountRecord", target: path + "/records/other"})
	results := decodeJSON[map[string][]struct{ Record pollen.Record }](t, a.expect(t, 200, list).body)["results"]
	require.Len(t, results, 1)
	require.NoError(t, results[0].Record.Verify(a.network.Network))

	a.expect(t, 200, call{operation: "revokeDevice", target: path + "/devices/self"})
	require.Contains(t, a.expect(t, 503, get).body, `"signer_revoked"`)
	require.Contains(t, a.expect(t, 200, list).body, `"outcome":"signer_revoked"`)
	a.expect(t, 200, call{operation: "deleteAccount", target: path})
	a.expect(t, 410, list)
	a.open(t, "GET", get, 410)
	require.Contains(t, a.expect(t, 409, put).body, `"revoked"`)
	a.expect(t, 409, call{operation: "createAccount", target: path})
}
