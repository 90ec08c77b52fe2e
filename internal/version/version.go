// Package version lets processes of two releases work in one cluster.
//
// A cluster version names a set of log commands and stored formats, and is also the number of the
// data folder format. A program supports a range of versions, and the cluster uses one.
//
// The catalog holds two numbers. Finishing an upgrade first raises the required version, with which
// every process then marks its data folder, so that no older program can run on it. Once all have
// done so, it raises the version in use. Therefore:
//
//  1. Nothing of version V is proposed or stored until every process's folder is marked with V.
//  2. No folder is marked with V before the operator finishes the upgrade to V. The exception is a
//     program's oldest version, which it uses without being told: see [Gate.Require].
//  3. A process that still meets something which it does not know stops: see [Decode].
//
// A cluster below [Oldest] skips those steps. It is migrated in a full stop: see coordinator/migration.go.
package version

import (
	"errors"
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
)

const (
	// Unstated is the version of the releases whose processes state none.
	Unstated uint32 = 3
	// Keepers is the first version with keepers. A folder has at least this format before it holds any of their records.
	Keepers uint32 = 4
	// Oldest is the oldest cluster version that this program can work in. It migrates the data of older ones.
	Oldest uint32 = 5
	// Migrating is the first version whose programs have that migration, and the version that it leads to.
	Migrating uint32 = 6
)

// Incompatible begins the text of each error that says that two programs cannot work together.
const Incompatible = "incompatible releases"

// ErrTooOld stops a process that has met a command, field or cluster version of a later release.
var ErrTooOld = errors.New("this program is older than the cluster; its data is intact, so start it again with the newer release")

// release is set by the linker in release archives.
var release string

// Release returns the program's release, or what the Go toolchain took from the tag or commit.
var Release = sync.OnceValue(func() string {
	if info, ok := debug.ReadBuildInfo(); ok && release == "" {
		return info.Main.Version
	}
	return release
})

// Supported returns the versions that this program can work in.
func Supported() *api.Versions {
	return &api.Versions{Oldest: Oldest, Newest: Newest, Release: Release()}
}

// OrUnstated returns v, or if that is nil, the range of a process that states none.
func OrUnstated(v *api.Versions) *api.Versions {
	if v == nil {
		return &api.Versions{Oldest: Unstated, Newest: Unstated}
	}
	return v
}

// Format writes a range as "5" or "5-6".
func Format(v *api.Versions) string {
	if v = OrUnstated(v); v.Oldest == v.Newest {
		return fmt.Sprint(v.Oldest)
	}
	return fmt.Sprintf("%d-%d", v.Oldest, v.Newest)
}

// olderServers is set by AcceptOlderServers.
var olderServers atomic.Bool

// AcceptOlderServers turns CheckServer off for this process. It is for the lab, which
// measures earlier releases and asks them only for what they have.
func AcceptOlderServers() { olderServers.Store(true) }

// CheckServer fails if a client must not call a server. One that states no version ignores the
// fields that it does not know, so it would take a request with a new option for one without.
func CheckServer(stated *api.Versions) error {
	if stated != nil || olderServers.Load() {
		return nil
	}
	return fmt.Errorf(Incompatible+": it runs cluster version %d, and this program needs %d or later; "+
		"use the cluster's own release, or upgrade the cluster first (see docs/upgrade.md)", Unstated, Unstated+1)
}

// CheckRequest refuses a client's request that uses an option of a later release.
func CheckRequest(request proto.Message) error {
	if what := findLater(request.ProtoReflect(), Newest); what != "" {
		return api.Errorf(api.Reason_REASON_INVALID, "the server's release does not know %s; upgrade the cluster before its clients", what)
	}
	return nil
}

// CheckOverlap fails unless the two ends of a connection have a version in common. Both ends may show the error.
func CheckOverlap(caller, server *api.Versions) error {
	caller, server = OrUnstated(caller), OrUnstated(server)
	if max(caller.Oldest, server.Oldest) <= min(caller.Newest, server.Newest) {
		return nil
	}
	advice := "start the older one with the newer release"
	if min(caller.Oldest, server.Oldest) < Oldest {
		advice += fmt.Sprintf("; a cluster below version %d needs one full stop, so stop every process and then start them all with the same release", Oldest)
	}
	return fmt.Errorf(Incompatible+": the calling process supports cluster version %s and the called one version %s; %s (see docs/upgrade.md)",
		Format(caller), Format(server), advice)
}
