package node

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pb"
)

// suspectedStoresKey is where the log database holds a Hello with only the stores that this node may be unable to reach.
var suspectedStoresKey = []byte("nstores")

// suspectedStores keeps that list on disk, so that `status` still names the paths after the node and the leader
// have both restarted. The list is only a hint, which the next leader tests, so a failure to keep it is ignored.
type suspectedStores struct {
	n       *node
	latest  atomic.Pointer[pb.Hello]
	changed parallel.Signal
	stored  []byte // only keep uses it, once read has returned
}

// read returns the list that the last run kept.
func (s *suspectedStores) read() []*pb.SuspectedStore {
	var kept pb.Hello
	value, closer, err := s.n.engine.LogDB().Get(suspectedStoresKey)
	if err == nil {
		s.stored = slices.Clone(value)
		err = errors.Join(closer.Close(), proto.Unmarshal(s.stored, &kept))
	}
	if err != nil {
		return nil
	}
	return kept.SuspectedStores
}

// note takes the leader's latest list. It does not block, so a hung disk does not end the session.
func (s *suspectedStores) note(suspected []*pb.SuspectedStore) {
	byURL := func(x, y *pb.SuspectedStore) int { return strings.Compare(x.Url, y.Url) }
	s.latest.Store(&pb.Hello{SuspectedStores: slices.SortedFunc(slices.Values(suspected), byURL)})
	s.changed.Send()
}

// keep stores each new list until the node stops.
func (s *suspectedStores) keep() {
	for {
		select {
		case <-s.changed:
		case <-s.n.ctx.Done():
			return
		}
		value, err := proto.Marshal(s.latest.Load())
		if err == nil && !bytes.Equal(value, s.stored) && !s.n.full() && s.n.engine.LogDB().Set(suspectedStoresKey, value, pebble.Sync) == nil {
			s.stored = value
		}
	}
}
