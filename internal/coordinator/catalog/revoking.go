package catalog

import (
	"fmt"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
)

// MaxRevocations keeps the whole list, at under 150 bytes each, within a message that any gRPC client accepts.
const MaxRevocations = 20_000

// ErrManyRevocations refuses to revoke more than [MaxRevocations] names.
var ErrManyRevocations = fmt.Errorf("a cluster can revoke %d names; change the authority to shut out more", MaxRevocations)

// Revoke returns the command that adds revocations.
func Revoke(revocations []*api.Revocation) *pb.Command {
	return &pb.Command{Kind: &pb.Command_Revoke{Revoke: &pb.RevocationList{Revocations: revocations}}}
}
