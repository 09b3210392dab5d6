// Package httpapi serves the loopback HTTP APIs: the record API of a peer, and the server,
// routing, access control and error format that the supervisor shares. openapi.json describes
// the API of a peer.
package httpapi

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"pollen.example/pollen/internal/base/fileio"
	"pollen.example/pollen/internal/base/savedport"
)

// The files in a data directory through which local programs find the API.
const (
	TokenFileName = "api-token"
	URLFileName   = "api-url"
	portFileName  = "api-port"
)

// DefaultAddress selects a free loopback port, which the daemon then keeps across restarts.
const DefaultAddress = "127.0.0.1:0"

const (
	minTokenSize = 16
	// readTimeout limits the time to read one request.
	readTimeout     = 30 * time.Second
	idleTimeout     = 2 * time.Minute
	shutdownTimeout = 2 * time.Second
	maxHeaderSize   = 1 << 20
	// Any local program can connect, so the connections that have not sent the token yet share these limits.
	maxAnonymousConnections = 4096
	maxAnonymousBytes       = 8 * maxHeaderSize
	// minAnonymousAge lets a program open a burst of connections before it sends on them.
	minAnonymousAge = 5 * time.Second
)

// Endpoint is the location and the credential of a running API.
type Endpoint struct {
	URL, Token string
}

// Server is a running API.
type Server struct {
	Endpoint

	server *http.Server
}

// Start serves routes on the loopback address. The caller holds the lock of dataDirectory, in
// which Start keeps the port, the token and the URL. logger may be nil.
func Start(address, dataDirectory string, routes []Route, logger *slog.Logger) (*Server, error) {
	if !isLoopbackHost(address) {
		return nil, fmt.Errorf("API address %q is not on loopback: use an address such as %s", address, DefaultAddress)
	}
	token, err := loadOrCreateToken(filepath.Join(dataDirectory, TokenFileName))
	if err != nil {
		return nil, fmt.Errorf("API token: %w", err)
	}
	listener, err := savedport.Listen(address, dataDirectory, portFileName, listenTCP)
	if err != nil {
		return nil, fmt.Errorf("start API: %w", err)
	}
	endpoint := Endpoint{URL: "http://" + listener.Addr().String(), Token: token}
	logger = cmp.Or(logger, slog.New(slog.DiscardHandler))
	urlPath := filepath.Join(dataDirectory, URLFileName)
	// On Windows, a file that a virus scanner has open can be overwritten, but not replaced.
	urlLine := []byte(endpoint.URL + "\n")
	if err := fileio.ReplaceCache(urlPath, urlLine); err != nil && os.WriteFile(urlPath, urlLine, fileio.PrivateMode) != nil {
		// An outdated URL would send the token to whichever program has that port now.
		logger.Warn("API URL not saved", "api_url", endpoint.URL, "error", errors.Join(err, os.Remove(urlPath)))
	}
	requestContext, cancelRequests := context.WithCancel(context.Background())
	server := &http.Server{
		Handler: &router{routes: routes, token: token}, BaseContext: func(net.Listener) context.Context { return requestContext },
		ReadTimeout: readTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderSize,
		ConnState: limitSendBuffer, ConnContext: addConnection, ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	server.RegisterOnShutdown(cancelRequests)
	go func() {
		limited := limitAnonymousConnections(listener, maxAnonymousConnections, maxAnonymousBytes, minAnonymousAge)
		if err := server.Serve(limited); !errors.Is(err, http.ErrServerClosed) {
			logger.Error("API stopped", "error", err)
		}
	}()
	return &Server{endpoint, server}, nil
}

// Close cancels the requests in progress and stops the server, which may be nil.
func (s *Server) Close() error {
	if s == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	if s.server.Shutdown(ctx) != nil {
		return s.server.Close()
	}
	return nil
}

// FindEndpoint returns the API of the daemon that uses, or last used, dataDirectory.
func FindEndpoint(dataDirectory string) (Endpoint, error) {
	url, err := readLine(filepath.Join(dataDirectory, URLFileName))
	if err != nil {
		return Endpoint{}, err
	}
	token, err := readLine(filepath.Join(dataDirectory, TokenFileName))
	return Endpoint{url, token}, err
}

func limitSendBuffer(connection net.Conn, state http.ConnState) {
	if tcp, isTCP := connection.(*trackedConnection); isTCP && state == http.StateNew {
		_ = tcp.SetWriteBuffer(sendBufferSize) // The connection works with any buffer.
	}
}

func listenTCP(address string) (net.Listener, net.Addr, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, nil, err
	}
	return listener, listener.Addr(), nil
}

func loadOrCreateToken(path string) (string, error) {
	token, err := readLine(path)
	if errors.Is(err, fs.ErrNotExist) {
		token = rand.Text()
		return token, fileio.Replace(path, []byte(token+"\n"), fileio.PrivateMode)
	}
	if err == nil && len(token) < minTokenSize {
		err = fmt.Errorf("%s has %d characters, minimum is %d: delete it to generate a token", path, len(token), minTokenSize)
	}
	return token, err
}

func readLine(path string) (string, error) {
	data, err := fileio.Read(path)
	if err == nil {
		data, err = fileio.DecodeText(data)
	}
	return strings.TrimSpace(string(data)), err
}
