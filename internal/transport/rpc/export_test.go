package rpc

import "context"

// ResetTestBytes is the size of the large echo in a test of a path.
const ResetTestBytes = resetTestBytes

// ResetsOnlyLargeCalls tests the path to addr at once, and returns the verdict.
func (p *Pool) ResetsOnlyLargeCalls(ctx context.Context, addr string) bool {
	return p.link(addr).resetsOnlyLargeCalls(ctx)
}

var CheckFoldersCluster = (*Pool).checkFoldersCluster
