package pollen

import (
	"sync"

	"pollen.example/pollen/internal/keyspace"
)

// batchLeafCount is the number of values of a key's first byte.
const batchLeafCount = 256

// batchQueue orders the lookups of one GetBatch. Those of an unavailable range run until the deadline, so the next
// lookup comes from the part of the key space with the fewest running ones.
type batchQueue struct {
	mutex sync.Mutex
	// The counts form a binary tree of key prefixes: node n has the children 2n and 2n + 1, and the root is 1.
	waitingCounts, runningCounts [2 * batchLeafCount]int
	// waiting holds the indexes of the keys of each leaf.
	waiting [batchLeafCount][]int
}

func newBatchQueue(keys []keyspace.Key) *batchQueue {
	q := new(batchQueue)
	for index, key := range keys {
		q.waiting[key[0]] = append(q.waiting[key[0]], index)
		q.adjustCounts(key[0], 1, 0)
	}
	return q
}

func (q *batchQueue) adjustCounts(leaf byte, waitingChange, runningChange int) {
	for node := batchLeafCount + int(leaf); node > 0; node /= 2 {
		q.waitingCounts[node] += waitingChange
		q.runningCounts[node] += runningChange
	}
}

// startNext returns the index of the next key, or false if none waits.
func (q *batchQueue) startNext() (index int, found bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.waitingCounts[1] == 0 {
		return 0, false
	}
	node := 1
	for node < batchLeafCount {
		node *= 2
		if q.waitingCounts[node] == 0 || q.waitingCounts[node+1] > 0 && q.runningCounts[node+1] < q.runningCounts[node] {
			node++
		}
	}
	leaf := byte(node - batchLeafCount)
	index, q.waiting[leaf] = q.waiting[leaf][0], q.waiting[leaf][1:]
	q.adjustCounts(leaf, -1, 1)
	return index, true
}

// markFinished records the end of the lookup of key.
func (q *batchQueue) markFinished(key keyspace.Key) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.adjustCounts(key[0], 0, -1)
}
