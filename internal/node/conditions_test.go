package node

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/node/shard"
)

func TestConditionsSurviveOnlyTheWritesThatMeetThem(t *testing.T) {
	all := newConditions(1, []*api.Condition{
		{Key: []byte("owner"), Test: &api.Condition_Value{Value: []byte("me")}},
		{Key: []byte("done"), Test: &api.Condition_Absent{Absent: true}},
	})
	owner, done, other := keys.Encode(1, []byte("owner")), keys.Encode(1, []byte("done")), keys.Encode(1, []byte("other"))
	for i, test := range []struct {
		writes []keys.Write
		want   bool
	}{
		{[]keys.Write{{Key: owner, Value: []byte("me")}}, true},
		{[]keys.Write{{Key: done, Delete: true}, {Key: other}}, true},
		{[]keys.Write{{Key: owner, Delete: true}}, false},
		{[]keys.Write{{Key: done}}, false},
		{[]keys.Write{{Key: done, Delete: true}, {Key: other, Value: make([]byte, largestSurvived)}}, false},
		{[]keys.Write{{Key: done, Delete: true}, {Key: owner, Value: []byte("you")}}, false},
	} {
		entry, err := proto.Marshal(shard.NewBatch(test.writes, 0).Command())
		if err != nil || all.survive(entry) != test.want {
			t.Errorf("case %d: want %v (%v)", i, test.want, err)
		}
	}
}
