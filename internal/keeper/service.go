package keeper

import (
	"context"

	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
)

// Parts produces a sequence of parts, and stops at the first error of yield.
type Parts func(yield func(*keeperpb.Part) error) error

// Service is one process's keeper. Store implements it, and Client calls it from another process.
// A call whose target names another disk fails. Copies that are returned must not be changed.
type Service interface {
	// List describes every copy on the disk.
	List(context.Context) (*keeperpb.Copies, error)
	// Describe returns a copy, which is empty if the keeper has never heard of the lineage. It waits for no disk.
	Describe(context.Context, *keeperpb.Target) (*keeperpb.Copy, error)
	// Promise makes the keeper refuse earlier epochs for good.
	Promise(context.Context, *keeperpb.PromiseRequest) (*keeperpb.PromiseReply, error)
	// Append stores those records that fit the copy, unless a later epoch was promised. The result shows what happened.
	Append(context.Context, *keeperpb.AppendRequest) (*keeperpb.Copy, error)
	// Install stores a checkpoint, given as chunks and then its head, and drops the records that it covers.
	Install(context.Context, *keeperpb.Target, Parts) (*keeperpb.Copy, error)
	// Fetch yields what the copy has after an index, beginning with its checkpoint if that is later.
	Fetch(context.Context, *keeperpb.FetchRequest, func(*keeperpb.Part) error) error
}
