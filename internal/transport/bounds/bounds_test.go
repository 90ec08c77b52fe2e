package bounds

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	_ "github.com/longshore-db/longshore/internal/transport/rpc/rpcpb" // registers Padding, which has a limit
)

// weigh weighs a request that is sent so many times over in one message.
func weigh(request proto.Message, times int) (int64, error) {
	once, err := proto.Marshal(request)
	if err != nil {
		return 0, err
	}
	r, encoded := For(request.ProtoReflect().Descriptor()), bytes.Repeat(once, times)
	if err := r.CheckSize(int64(len(encoded))); err != nil {
		return 0, err
	}
	return r.Weigh(encoded)
}

func numbered(format string, count int) (all []string) {
	for i := range count {
		all = append(all, fmt.Sprintf(format, i))
	}
	return all
}

func TestEveryLimitNamesAField(t *testing.T) {
	for name := range limits {
		if _, err := protoregistry.GlobalFiles.FindDescriptorByName(name); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestTheLargestRequestsOfRealUsePass(t *testing.T) {
	name, key := strings.Repeat("*", backup.MaxTableName), make([]byte, backup.MaxKey)
	for i, request := range []proto.Message{
		&api.PutRequest{Table: name, Key: key, Value: make([]byte, backup.MaxValue), Direct: true},
		&api.ScanRequest{Table: name, Start: append(key, 0), End: append(key, 1)},
		&api.GetManyRequest{Keys: slices.Repeat([][]byte{key}, api.MaxBytes/len(key))},
		&api.WriteManyRequest{Writes: slices.Repeat([]*api.Write{{Key: key[:1000]}}, api.MaxItems)},
		&api.RestoreRequest{Tables: numbered("%04x", 1<<20/5), Exclude: []string{backup.QuoteGlob(name)}},
		&api.ListTablesRequest{Patterns: numbered("*/orders_%04d", 10_000)},
		&api.BackupRequest{Tables: numbered(`table\[%d\]`, 80_000)},
		&api.WaitTablesRequest{Patterns: numbered("tenant-%d/*_log_[0-9]", 64_000), Awaited: &api.TableSet{Bounds: slices.Repeat([]uint64{1 << 52}, 1e6)}},
	} {
		if _, err := weigh(request, 1); err != nil {
			t.Errorf("request %d: %v", i, err)
		}
	}
}

func TestARequestPastALimitIsInvalid(t *testing.T) {
	for _, test := range []struct {
		request proto.Message
		times   int
		want    string
	}{
		{&api.LocateRequest{Table: strings.Repeat("x", 513)}, 1, "`table` is too long"},
		{&api.LocateRequest{Key: make([]byte, 1<<20)}, 1, "the request is too long"},
		{&api.CommitRequest{Writes: []*api.Write{{Key: make([]byte, backup.MaxKey+1)}}}, 1, "`key` is too long"},
		{&api.GetManyRequest{Keys: make([][]byte, api.MaxItems+1)}, 1, "over 10000 `keys`"},
		{&api.WaitTablesRequest{Awaited: &api.TableSet{Bounds: make([]uint64, 1<<20)}}, 3, "over 2097152 `bounds`"},
		{&api.ListTablesRequest{Patterns: numbered("%0500d", 10_000)}, 1, "bytes in all"},
		{&api.ListTablesRequest{Patterns: numbered("*%d", 10_001)}, 1, "first wildcards"},
		{&api.ListTablesRequest{Patterns: numbered("*%01000d", 200)}, 1, "first wildcards"},
	} {
		if _, err := weigh(test.request, test.times); api.ReasonOf(err) != api.Reason_REASON_INVALID || !strings.Contains(err.Error(), test.want) {
			t.Errorf("got %v, want %s", err, test.want)
		}
	}
}

func TestShortKeysAndWildcardsWeighMoreThanTheirBytes(t *testing.T) {
	for _, request := range []proto.Message{
		&api.GetManyRequest{Keys: make([][]byte, 5000)},
		&api.ListTablesRequest{Patterns: []string{strings.Repeat("*", 2000)}},
	} {
		if weight, err := weigh(request, 1); err != nil || weight < 1<<20 {
			t.Errorf("a %T weighs %d, %v", request, weight, err)
		}
	}
}
