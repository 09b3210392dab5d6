package httpapi

import (
	"bufio"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"net/http"
)

// Another program may have the port of a stopped daemon. So a client first sends a challenge, without the token,
// on each connection. The answer names the daemon's port, which keeps that program from relaying it.
const (
	challengeHeader = "Pollen-Challenge"
	proofHeader     = "Pollen-Proof"
)

func computeProof(token string, server net.Addr, challenge string) string {
	_, port, _ := net.SplitHostPort(server.String())
	mac := hmac.New(sha256.New, []byte(token))
	fmt.Fprintf(mac, "pollen api proof v1 %s %s", port, challenge)
	return fmt.Sprintf("%s %x", port, mac.Sum(nil))
}

// addProof answers the challenge of r, if it has one.
func addProof(w http.ResponseWriter, r *http.Request, token string) {
	server, hasAddress := r.Context().Value(http.LocalAddrContextKey).(net.Addr)
	if challenge := r.Header.Get(challengeHeader); challenge != "" && hasAddress {
		w.Header().Set(proofHeader, computeProof(token, server, challenge))
	}
}

// NewClient returns a client that uses a connection only after its server has proven that it knows the token.
func (e Endpoint) NewClient() *http.Client {
	return &http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		defer context.AfterFunc(ctx, func() { connection.Close() })()
		if err := e.verifyServer(ctx, connection); err != nil {
			return nil, errors.Join(err, connection.Close())
		}
		return connection, nil
	}}}
}

func (e Endpoint) verifyServer(ctx context.Context, connection net.Conn) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, e.URL, http.NoBody)
	if err != nil {
		return err
	}
	challenge := rand.Text()
	request.Header.Set(challengeHeader, challenge)
	if err := request.Write(connection); err != nil {
		return err
	}
	response, err := http.ReadResponse(bufio.NewReader(connection), request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if !hmac.Equal([]byte(response.Header.Get(proofHeader)), []byte(computeProof(e.Token, connection.RemoteAddr(), challenge))) {
		return fmt.Errorf("the server does not prove that it knows %s: it is another program, or an older release that needs a restart", TokenFileName)
	}
	return nil
}
