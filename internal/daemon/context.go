package daemon

import (
	"context"
	"time"

	"pollen.example/pollen/internal/lookup"
)

// The keys of the options that the HTTP API passes to a write through the public client.
type (
	cancelCheckKey    struct{}
	conditionKey      struct{}
	lifetimeKey       struct{}
	requiresLiveKey   struct{}
	requiresNewestKey struct{}
)

// WithRequiresNewest returns a context that sets lookup.WriteOptions.RequiresNewest for a signed record.
func WithRequiresNewest(ctx context.Context) context.Context {
	return context.WithValue(ctx, requiresNewestKey{}, true)
}

// RequiresNewest reports whether ctx comes from WithRequiresNewest.
func RequiresNewest(ctx context.Context) bool { return ctx.Value(requiresNewestKey{}) != nil }

// WithCondition returns a context that sets lookup.WriteOptions.Condition for a put or deletion.
func WithCondition(ctx context.Context, condition func(lookup.GetResult) error) context.Context {
	return context.WithValue(ctx, conditionKey{}, condition)
}

// GetCondition returns the function of WithCondition, or nil.
func GetCondition(ctx context.Context) func(lookup.GetResult) error {
	condition, _ := ctx.Value(conditionKey{}).(func(lookup.GetResult) error)
	return condition
}

// WithLifetime returns a context that sets the lifetime of lookup.Client.GetTimeForLifetime for a query of the network time.
func WithLifetime(ctx context.Context, lifetime time.Duration) context.Context {
	return context.WithValue(ctx, lifetimeKey{}, lifetime)
}

// GetLifetime returns the lifetime of WithLifetime, or zero.
func GetLifetime(ctx context.Context) time.Duration {
	lifetime, _ := ctx.Value(lifetimeKey{}).(time.Duration)
	return lifetime
}

// WithRequiresLive returns a context that sets lookup.WriteOptions.RequiresLive for a record with an absolute expiry.
func WithRequiresLive(ctx context.Context) context.Context {
	return context.WithValue(ctx, requiresLiveKey{}, true)
}

// RequiresLive reports whether ctx comes from WithRequiresLive.
func RequiresLive(ctx context.Context) bool { return ctx.Value(requiresLiveKey{}) != nil }

// WithCancelCheck returns a context for a caller whose cancellation reaches ctx only after a delay.
// isCancelled must know of it at once, and must not block.
func WithCancelCheck(ctx context.Context, isCancelled func() bool) context.Context {
	return context.WithValue(ctx, cancelCheckKey{}, isCancelled)
}

// CheckCancelled is ctx.Err, but also runs the function of WithCancelCheck.
func CheckCancelled(ctx context.Context) error {
	if isCancelled, _ := ctx.Value(cancelCheckKey{}).(func() bool); isCancelled != nil && isCancelled() {
		return context.Canceled
	}
	return ctx.Err()
}
