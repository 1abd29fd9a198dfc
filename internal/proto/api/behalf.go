package api

import "context"

type behalfKey struct{}

// OnBehalfOf names the user at the keyboard in the calls that are made with the context.
func OnBehalfOf(ctx context.Context, user string) context.Context {
	return context.WithValue(ctx, behalfKey{}, user)
}
