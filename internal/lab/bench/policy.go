package bench

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/longshore-db/longshore/api"
)

const defaultTokens = 64

// policies change a request, given the count of tokens for those that use one.
var policies = map[string]func(r *api.RestoreRequest, tokens uint32){
	"default": func(*api.RestoreRequest, uint32) {},
	// A model of the policy of TiDB's BR, on this cluster's splits and ingest.
	"classic": func(r *api.RestoreRequest, tokens uint32) {
		r.Source, r.ReadyCopies, r.Policy.FixedTokens = api.Source_SOURCE_STORE, 3, tokens
		r.Policy.ScatterByCount, r.Policy.StayPut, r.Policy.VerifyAtEnd, r.Policy.AttachTinyFiles = true, true, true, true
	},
	"one-copy":         func(r *api.RestoreRequest, _ uint32) { r.ReadyCopies = 1 },
	"three-copies":     func(r *api.RestoreRequest, _ uint32) { r.ReadyCopies = 3 },
	"direct":           func(r *api.RestoreRequest, _ uint32) { r.Source = api.Source_SOURCE_STORE },
	"shared":           func(r *api.RestoreRequest, _ uint32) { r.Source = api.Source_SOURCE_PEERS },
	"fixed-tokens":     func(r *api.RestoreRequest, tokens uint32) { r.Policy.FixedTokens = tokens },
	"scatter-by-count": func(r *api.RestoreRequest, _ uint32) { r.Policy.ScatterByCount = true },
	"stay-put":         func(r *api.RestoreRequest, _ uint32) { r.Policy.StayPut = true },
	"verify-at-end":    func(r *api.RestoreRequest, _ uint32) { r.Policy.VerifyAtEnd = true },
	"verify-all":       func(r *api.RestoreRequest, _ uint32) { r.Policy.VerifyEveryReplica = true },
	"attach":           func(r *api.RestoreRequest, _ uint32) { r.Policy.AttachTinyFiles = true },
	"rewrite":          func(r *api.RestoreRequest, _ uint32) { r.Policy.RewriteSmallFiles = true },
}

// Policies returns the names that Options.Policies may hold.
func Policies() []string { return slices.Sorted(maps.Keys(policies)) }

// restoreRequest returns the request for a scenario, without its URL.
func restoreRequest(s Scenario, o Options) *api.RestoreRequest {
	request := &api.RestoreRequest{Id: jobID, ShardSize: s.ShardSize, Policy: &api.Policy{}}
	for _, name := range o.Policies {
		policies[name](request, uint32(cmp.Or(o.Tokens, defaultTokens)))
	}
	if s.TinyShards {
		request.ShardSize, request.Policy.AllowSmallShards = 1, true
	}
	return request
}

// policyName describes the options' policies, with the count of tokens if one is used.
func policyName(o Options, request *api.RestoreRequest) string {
	name := cmp.Or(strings.Join(o.Policies, ","), "default")
	if tokens := request.Policy.FixedTokens; tokens > 0 {
		name += fmt.Sprintf(" (%d tokens)", tokens)
	}
	return name
}
