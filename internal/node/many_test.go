package node

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/parallel"
)

func TestASlowReadOfAKeyGroupGivesWayToAChangeOfItsShard(t *testing.T) {
	r, _ := loneReplica(t)
	request := &api.GetManyRequest{Keys: [][]byte{[]byte("{{g}}a"), []byte("{{g}}b")}}
	read := func() ([]*api.Lookup, error) {
		return r.lookUp(t.Context(), [][]byte{keys.Encode(1, request.Keys[0]), keys.Encode(1, request.Keys[1])}, request, time.Now().Add(-lookUpTime))
	}
	r.mu.RLock()
	defer r.mu.RUnlock()
	if results, err := read(); err != nil || results[1].Outcome != api.Lookup_OUTCOME_ABSENT {
		t.Errorf("with nothing waiting, it gave %v, %v", results, err)
	}
	go r.mu.Lock()
	for !parallel.WriterWaits(&r.mu) {
		runtime.Gosched()
	}
	if results, err := read(); !strings.Contains(fmt.Sprint(err), "gave way") {
		t.Errorf("with a change waiting, it gave %v, %v", results, err)
	}
}
