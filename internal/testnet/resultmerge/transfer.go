package resultmerge

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"syscall"
	"time"
)

const (
	// maxMessageBytes limits one message, both compressed and uncompressed.
	maxMessageBytes = 256 << 20
	// attemptTimeout limits one request. The first packets between two machines can take seconds.
	attemptTimeout = time.Minute
	dialTimeout    = 10 * time.Second
	retryDelay     = 500 * time.Millisecond
	// holdTimeout is how long a request waits for an event before the client has to repeat it.
	holdTimeout = attemptTimeout / 2
)

// errRejected is a response that a retry would not change.
var errRejected = errors.New("request rejected")

func encodeMessage(value any) ([]byte, error) {
	var buffer bytes.Buffer
	compressor, _ := gzip.NewWriterLevel(&buffer, gzip.BestSpeed) // The level is valid.
	err := errors.Join(gob.NewEncoder(compressor).Encode(value), compressor.Close())
	return buffer.Bytes(), err
}

func decodeMessage(data []byte, value any) error {
	decompressor, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil {
		return err
	}
	return gob.NewDecoder(io.LimitReader(decompressor, maxMessageBytes)).Decode(value)
}

func readMessage(body io.Reader) ([]byte, error) {
	return io.ReadAll(io.LimitReader(body, maxMessageBytes))
}

// newClient returns a client that connects from source, and never through a proxy.
func newClient(source netip.Addr) *http.Client {
	dialer := &net.Dialer{Timeout: dialTimeout, LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(source, 0))}
	return &http.Client{
		Transport: &http.Transport{DialContext: dialer.DialContext}, Timeout: attemptTimeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// call posts request to a machine, or gets response from it. It retries until timeout has passed.
func (m *Machine) call(ctx context.Context, timeout time.Duration, index int, path string, request, response any) (err error) {
	var body []byte
	if request != nil {
		body, err = encodeMessage(request)
		if err != nil {
			return err
		}
	}
	err = retry(ctx, timeout, func(ctx context.Context) error {
		data, err := m.exchange(ctx, index, path, body)
		if err != nil || response == nil {
			return err
		}
		return decodeMessage(data, response)
	})
	if err != nil {
		return fmt.Errorf("machine %d: %w", index, err)
	}
	return nil
}

// waitForEnd returns when index 0 has all results or has exited.
func (m *Machine) waitForEnd(ctx context.Context) error {
	return retry(ctx, m.getCheckTimeout()+shutdownTimeout, func(ctx context.Context) error {
		if _, err := m.exchange(ctx, 0, "/end", nil); !errors.Is(err, syscall.ECONNREFUSED) {
			return err
		}
		return nil
	})
}

func retry(ctx context.Context, timeout time.Duration, attempt func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		err := attempt(ctx)
		if err == nil || errors.Is(err, errRejected) {
			return err
		}
		select {
		case <-ctx.Done():
			return errors.Join(err, ctx.Err())
		case <-time.After(retryDelay):
		}
	}
}

func (m *Machine) exchange(ctx context.Context, index int, path string, body []byte) ([]byte, error) {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(ctx, method, "http://"+m.Hosts[index].String()+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := m.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	data, err := readMessage(response.Body)
	switch response.StatusCode {
	case http.StatusOK:
		return data, err
	case http.StatusServiceUnavailable:
		return nil, fmt.Errorf("%s is not ready", path)
	default:
		return nil, fmt.Errorf("%w: %.200s", errRejected, bytes.TrimSpace(data))
	}
}

func restrictToHosts(hosts []netip.AddrPort, next http.Handler) http.Handler {
	isListed := map[netip.Addr]bool{}
	for _, host := range hosts {
		isListed[host.Addr()] = true
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if remote, err := netip.ParseAddrPort(r.RemoteAddr); err != nil || !isListed[remote.Addr()] {
			http.Error(w, "the source address is not in the host list", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// parseIndex returns the path parameter name of r, or rejects r.
func parseIndex(w http.ResponseWriter, r *http.Request, name string, limit int) (index int, isValid bool) {
	index, err := strconv.Atoi(r.PathValue(name))
	if err != nil || index < 0 || index >= limit {
		http.Error(w, fmt.Sprintf("expected a value of %s below %d", name, limit), http.StatusNotFound)
		return 0, false
	}
	return index, true
}
