package lru

// Weighted is a Cache that also limits the total weight of its values. It is not safe for concurrent use.
type Weighted[K comparable, V any] struct {
	cache             *Cache[K, V]
	computeWeight     func(V) int
	weight, maxWeight int
}

// NewWeighted returns an empty Weighted. The weight of a value must not change.
func NewWeighted[K comparable, V any](capacity, maxWeight int, computeWeight func(V) int) *Weighted[K, V] {
	w := &Weighted[K, V]{computeWeight: computeWeight, maxWeight: maxWeight}
	w.cache = NewWithEviction(capacity, func(_ K, value V) { w.weight -= computeWeight(value) })
	return w
}

// Get returns the value of key, and marks it as used.
func (w *Weighted[K, V]) Get(key K) (value V, found bool) { return w.cache.Get(key) }

// Len returns the number of keys.
func (w *Weighted[K, V]) Len() int { return w.cache.Len() }

// Remove removes key if it is present.
func (w *Weighted[K, V]) Remove(key K) { w.cache.Remove(key) }

// Add sets the value of key, and evicts other keys until the weight is within its limit.
func (w *Weighted[K, V]) Add(key K, value V) {
	w.cache.Remove(key)
	w.cache.Add(key, value)
	w.weight += w.computeWeight(value)
	for w.weight > w.maxWeight && w.cache.Len() > 1 {
		w.cache.RemoveOldest()
	}
}
