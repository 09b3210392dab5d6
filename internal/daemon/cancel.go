package daemon

import "context"

type cancelCheckKey struct{}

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
