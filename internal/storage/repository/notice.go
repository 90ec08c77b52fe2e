package repository

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
)

// Before a prune deletes any root or object, it names them all in a hold, its notice. Copies count on nothing that a notice names,
// and no take-over begins while one names a root. The prune then checks that no copy runs, and that no take-over has come first.
//
// A standing backup's prunes hold up no cluster's take-over, since their cluster may be the one that has just been lost. They delete only what
// has expired under the owner's history, and keep each owner's last point, so they do no more than they could have done a moment sooner.

// standingNotice is the Attempt of such a prune's notice.
const standingNotice = 1

// maxNoticeBytes bounds the memory for notices, in which a name takes nameOverhead beside its text. Past that, they count as naming everything.
const maxNoticeBytes, nameOverhead = 128 << 20, 100

// ErrPruning means that a prune may yet delete something that a copy or take-over would count on.
var ErrPruning = errors.New("a prune of the destination is deleting")

// notices has the hold that announces each deletion, by the object's name. "" stands for all.
type notices map[string]Hold

func readNotices(ctx context.Context, store Store, standingToo bool) (notices, error) {
	l, err := readHolds(ctx, store)
	if err != nil {
		return nil, err
	}
	doomed, room := notices{}, int64(maxNoticeBytes)
	for _, h := range l.holds {
		if h.Kind != pruneHold || !l.stands(h) || h.Attempt == standingNotice && !standingToo {
			continue
		}
		names, err := readUpTo(ctx, store, h.object(), room+1)
		if absent(err) { // that prune has finished
			continue
		} else if err != nil {
			return nil, err
		}
		if room -= int64(len(names) + nameOverhead*bytes.Count(names, []byte("\n"))); room < 0 {
			return notices{"": h}, nil
		}
		for name := range strings.SplitSeq(strings.TrimSpace(string(names)), "\n") {
			doomed[name] = h
		}
	}
	return doomed, nil
}

// check fails if an object may be deleted.
func (n notices) check(name string) error {
	if h := cmp.Or(n[name], n[""]); h != (Hold{}) {
		return fmt.Errorf("%w %s; repeat the command once it has finished, or if it has stopped for good, "+
			"run `longshore backups prune URL --release %s` first", ErrPruning, cmp.Or(name, "points"), h)
	}
	return nil
}

// checkNoRoots fails if any point may be deleted.
func (n notices) checkNoRoots() error {
	for name := range n {
		if name == "" || strings.HasPrefix(name, "points/") {
			return n.check(name)
		}
	}
	return nil
}
