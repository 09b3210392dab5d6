package pollen

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// MaxLargeValueSize limits the value of [Client.PutLargeValue], in bytes.
const MaxLargeValueSize = 1 << 20

// A large value is a hash tree of blobs. docs/records.md gives the format.
const (
	rootMagic       = "pollen large v1\x00"
	sizeFieldLength = 4
	maxRootBodySize = MaxValueSize - len(rootMagic) - sizeFieldLength
	// A put keeps between minChunkWindow and maxChunkWindow blobs in progress. The window shrinks if a blob takes
	// over slowChunkTime, so that none times out behind the others.
	minChunkWindow, maxChunkWindow = 2, 32
	slowChunkTime                  = 2500 * time.Millisecond
	chunkReadWindow                = 32
)

// PutLargeValue saves up to MaxLargeValueSize bytes from source as blobs, and returns the address for
// [Client.GetLargeValue]. It sends nothing if source is longer, and is safe to repeat: with the same
// expiry, it then uploads only the blobs that the members lack. Without a deadline in ctx, each blob has the default
// timeout, and gets it again while others succeed. onProgress may be nil, and runs on the caller's goroutine.
func (c *Client) PutLargeValue(ctx context.Context, key *Key, source io.Reader, onProgress func(storedSize, totalSize int), options ...WriteOption) (BlobAddress, error) {
	value, err := io.ReadAll(io.LimitReader(source, MaxLargeValueSize+1))
	if len(value) > MaxLargeValueSize {
		err = fmt.Errorf("%w: source exceeds the limit of %d bytes", ErrValueTooLarge, MaxLargeValueSize)
	}
	var sharedExpiry WriteOption
	if err == nil {
		sharedExpiry, err = c.resolveExpiry(ctx, options)
	}
	put := func(ctx context.Context, chunk []byte) error {
		_, err := c.PutBlob(ctx, key, chunk, sharedExpiry)
		return err
	}
	level := value
	for err == nil && len(level) > maxRootBodySize {
		isLeafLevel := len(level) == len(value)
		level, err = putChunks(ctx, level, put, func(storedSize int) {
			if isLeafLevel && onProgress != nil {
				onProgress(storedSize, len(value))
			}
		})
	}
	root := slices.Concat(binary.BigEndian.AppendUint32([]byte(rootMagic), uint32(len(value))), level)
	var saved *Record
	if err == nil {
		saved, err = c.PutBlob(ctx, key, root, sharedExpiry)
	}
	if err != nil {
		return BlobAddress{}, wrapError("put large value of", key.Owner(), err)
	}
	return saved.BlobAddress(), nil
}

// resolveExpiry converts a lifetime to a time, because all blobs of a large value share one expiry.
func (c *Client) resolveExpiry(ctx context.Context, options []WriteOption) (WriteOption, error) {
	chosen, err := applyOptions(options, KindBlob, false)
	if err == nil && chosen.lifetime != 0 {
		chosen.expiresAt, err = c.GetExpiry(ctx, chosen.lifetime)
		chosen.lifetime, chosen.failsIfExpired = 0, true
	}
	chosen.mayExist = true
	return func(o *writeOptions) { *o = chosen }, err
}

// chunkResult is the outcome of one put of putChunks, at whose start previousCount chunks were saved.
type chunkResult struct {
	chunk         []byte
	previousCount int
	duration      time.Duration
	err           error
}

// putChunks saves level as blobs with put, and returns their concatenated hashes. It repeats a put that is unavailable
// if another one has succeeded meanwhile.
func putChunks(ctx context.Context, level []byte, put func(context.Context, []byte) error, onStored func(storedSize int)) (hashes []byte, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	waiting := slices.Collect(slices.Chunk(level, MaxValueSize))
	for _, chunk := range waiting {
		hash := sha256.Sum256(chunk)
		hashes = append(hashes, hash[:]...)
	}
	results := make(chan chunkResult, maxChunkWindow)
	window, runningCount, savedCount := minChunkWindow, 0, 0
	for storedSize := 0; storedSize < len(level); {
		for ; runningCount < window && len(waiting) > 0; waiting = waiting[1:] {
			runningCount++
			chunk, previousCount, startedAt := waiting[0], savedCount, time.Now()
			go func() {
				err := put(ctx, chunk)
				results <- chunkResult{chunk, previousCount, time.Since(startedAt), err}
			}()
		}
		result := <-results
		runningCount--
		if errors.Is(result.err, ErrUnavailable) && savedCount > result.previousCount && ctx.Err() == nil {
			waiting, window = append(waiting, result.chunk), minChunkWindow
			continue
		}
		if result.err != nil {
			return nil, result.err
		}
		if result.duration < slowChunkTime {
			window = min(window+2, maxChunkWindow)
		} else {
			window = max(window-2, minChunkWindow)
		}
		savedCount++
		storedSize += len(result.chunk)
		onStored(storedSize)
	}
	return hashes, nil
}

// GetLargeValue streams the value that [Client.PutLargeValue] saved at address to destination. It writes
// only verified bytes, so after an error destination holds a prefix of the value.
func (c *Client) GetLargeValue(ctx context.Context, address BlobAddress, destination io.Writer) error {
	root, err := c.GetBlobAt(ctx, address)
	if err != nil {
		return err
	}
	body, hasMagic := bytes.CutPrefix(root.Value, []byte(rootMagic))
	if !hasMagic || len(body) < sizeFieldLength || binary.BigEndian.Uint32(body) > MaxLargeValueSize {
		return fmt.Errorf("%w: blob %s is not the root of a large value", ErrInvalid, address)
	}
	err = c.copyLevel(ctx, address, body[sizeFieldLength:], int(binary.BigEndian.Uint32(body)), destination)
	return wrapError("get large value", address, err)
}

// copyLevel writes the level of the tree under rootBody that has size bytes to destination.
func (c *Client) copyLevel(ctx context.Context, root BlobAddress, rootBody []byte, size int, destination io.Writer) error {
	if size <= maxRootBodySize {
		return writeChunk(destination, rootBody, size)
	}
	var hashes bytes.Buffer
	if err := c.copyLevel(ctx, root, rootBody, (size+MaxValueSize-1)/MaxValueSize*sha256.Size, &hashes); err != nil {
		return err
	}
	for window := range slices.Chunk(hashes.Bytes(), chunkReadWindow*sha256.Size) {
		chunks, err := c.getChunks(ctx, root, window)
		if err != nil {
			return err
		}
		for _, chunk := range chunks {
			if err := writeChunk(destination, chunk, min(size, MaxValueSize)); err != nil {
				return err
			}
			size -= len(chunk)
		}
	}
	return nil
}

// getChunks reads the blobs of the concatenated hashes concurrently. They have the owner and the expiry of root.
func (c *Client) getChunks(ctx context.Context, root BlobAddress, hashes []byte) ([][]byte, error) {
	chunks := make([][]byte, len(hashes)/sha256.Size)
	reads, ctx := errgroup.WithContext(ctx)
	for index := range chunks {
		reads.Go(func() error {
			hash := Hash(hashes[index*sha256.Size:])
			blob, err := c.GetBlobAt(ctx, BlobAddress{root.Owner, hash, root.ExpiresAt})
			if errors.Is(err, ErrNotFound) && !errors.Is(err, ErrExpired) {
				return fmt.Errorf("%w: chunk %s was never saved", ErrInvalid, hash)
			}
			if err == nil {
				chunks[index] = blob.Value
			}
			return err
		})
	}
	return chunks, reads.Wait()
}

func writeChunk(destination io.Writer, chunk []byte, expectedSize int) error {
	if len(chunk) != expectedSize {
		return fmt.Errorf("%w: a chunk is %d bytes, expected %d", ErrInvalid, len(chunk), expectedSize)
	}
	_, err := destination.Write(chunk)
	return err
}
