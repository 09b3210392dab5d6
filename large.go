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
)

// MaxLargeValueSize limits the value of [Client.PutLargeValue], in bytes.
const MaxLargeValueSize = 1 << 20

// A large value is a hash tree of blobs. docs/records.md gives the format.
const (
	rootMagic       = "pollen large v1\x00"
	sizeFieldLength = 4
	maxRootBodySize = MaxValueSize - len(rootMagic) - sizeFieldLength
	// These are the queue delays of transferChunks. Puts wait in the client, but reads in the link, which drops the excess.
	maxPutDelay, maxGetDelay = 2 * time.Second, 150 * time.Millisecond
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

// putChunks saves level as blobs with put, and returns their concatenated hashes.
func putChunks(ctx context.Context, level []byte, put func(context.Context, []byte) error, onStored func(storedSize int)) (hashes []byte, err error) {
	chunks, storedSize := slices.Collect(slices.Chunk(level, MaxValueSize)), 0
	for _, chunk := range chunks {
		hash := sha256.Sum256(chunk)
		hashes = append(hashes, hash[:]...)
	}
	putChunk := func(ctx context.Context, index int) ([]byte, error) { return chunks[index], put(ctx, chunks[index]) }
	return hashes, transferChunks(ctx, len(chunks), maxPutDelay, putChunk, func(_ int, chunk []byte) error {
		storedSize += len(chunk)
		onStored(storedSize)
		return nil
	})
}

// GetLargeValue streams the value that [Client.PutLargeValue] saved at address to destination. It writes
// only verified bytes, so after an error destination holds a prefix of the value. Its timeout is that of
// PutLargeValue.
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
	getChunk := func(ctx context.Context, index int) ([]byte, error) {
		return c.getChunk(ctx, BlobAddress{root.Owner, Hash(hashes.Bytes()[index*sha256.Size:]), root.ExpiresAt})
	}
	chunks, writtenCount := make([][]byte, hashes.Len()/sha256.Size), 0
	return transferChunks(ctx, len(chunks), maxGetDelay, getChunk, func(index int, chunk []byte) (err error) {
		for chunks[index] = chunk; err == nil && writtenCount < len(chunks) && chunks[writtenCount] != nil; writtenCount++ {
			err = writeChunk(destination, chunks[writtenCount], min(size-writtenCount*MaxValueSize, MaxValueSize))
			chunks[writtenCount] = nil
		}
		return err
	})
}

// getChunk never returns nil without an error. An absent chunk is empty, so that it fails only after the earlier ones.
func (c *Client) getChunk(ctx context.Context, address BlobAddress) ([]byte, error) {
	blob, err := c.GetBlobAt(ctx, address)
	switch {
	case errors.Is(err, ErrNotFound) && !errors.Is(err, ErrExpired):
		return []byte{}, nil
	case err != nil:
		return nil, err
	}
	return append([]byte{}, blob.Value...), nil
}

func writeChunk(destination io.Writer, chunk []byte, expectedSize int) error {
	if len(chunk) != expectedSize {
		return fmt.Errorf("%w: a chunk was never saved or has the wrong size: it is %d bytes, expected %d", ErrInvalid, len(chunk), expectedSize)
	}
	_, err := destination.Write(chunk)
	return err
}
