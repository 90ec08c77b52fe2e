package e2e

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io"
	"iter"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/transport/bounds"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

var extremesSeed = flag.Uint64("extremes-seed", 1, "the seed of the test of extreme requests")

// nearlyAMessage leaves room for a request's other fields.
const nearlyAMessage = rpc.MaxMessage - mib

// An extreme is an encoded field. After an ordinary request, it replaces that field or adds to its list.
type extreme struct {
	what      string
	encoded   []byte
	pastLimit bool
}

// extremesOf yields the extremes of each of a message's fields, and of the fields within those.
func extremesOf(message protoreflect.MessageDescriptor, random *rand.Rand) iter.Seq[extreme] {
	return func(yield func(extreme) bool) {
		for i := range message.Fields().Len() {
			field := message.Fields().Get(i)
			for _, e := range slices.Concat(extremeValues(field, random), extremeLists(field, random)) {
				if e.what = fmt.Sprintf("%s: %s", field.Name(), e.what); !yield(e) {
					return
				}
			}
		}
	}
}

func withLength(to []byte, field protoreflect.FieldDescriptor, content []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(to, field.Number(), protowire.BytesType), content)
}

func isText(field protoreflect.FieldDescriptor) bool {
	return field.Kind() == protoreflect.StringKind || field.Kind() == protoreflect.BytesKind
}

// awkwardText is never a URL or an address.
func awkwardText(length int, random *rand.Rand) []byte {
	pieces := []string{"x", "*", "*?", "[", "[a-z]", `\`, "\x00", "{{g}}", "%s", "\n"}
	return bytes.Repeat([]byte(pieces[random.IntN(len(pieces))]), length)[:length]
}

func extremeValues(field protoreflect.FieldDescriptor, random *rand.Rand) (all []extreme) {
	switch longest, _ := bounds.Of(field); {
	case field.Message() != nil:
		for e := range extremesOf(field.Message(), random) {
			all = append(all, extreme{e.what, withLength(nil, field, append(ordinary(field.Message(), ""), e.encoded...)), e.pastLimit})
		}
	case isText(field):
		for _, length := range []int{0, longest, longest + 1, nearlyAMessage} {
			text := awkwardText(length, random)
			all = append(all, extreme{fmt.Sprintf("%d bytes of %.5q", length, text), withLength(nil, field, text), length > longest})
		}
	default:
		for _, n := range []uint64{1, math.MaxInt32, math.MaxInt64, 1 << 63, math.MaxUint64} {
			encoded := protowire.AppendVarint(protowire.AppendTag(nil, field.Number(), protowire.VarintType), n)
			if field.Kind() == protoreflect.Fixed64Kind {
				encoded = protowire.AppendFixed64(protowire.AppendTag(nil, field.Number(), protowire.Fixed64Type), n)
			}
			all = append(all, extreme{fmt.Sprint(n), encoded, false})
		}
	}
	return all
}

func extremeLists(field protoreflect.FieldDescriptor, random *rand.Rand) (all []extreme) {
	if !field.IsList() {
		return nil
	}
	longest, most := bounds.Of(field)
	for _, count := range []int{most, most + 1, nearlyAMessage / 4} {
		encoded := withLength(nil, field, make([]byte, count))
		if field.Message() != nil || isText(field) {
			encoded = bytes.Repeat(withLength(nil, field, nil), count)
		}
		all = append(all, extreme{fmt.Sprint(count, " empty elements"), encoded, count > most})
	}
	distinct := func(count, length int) extreme {
		e, end := extreme{what: fmt.Sprintf("%d elements of %d bytes", count, length)}, awkwardText(length-10, random)
		for i := range count {
			element := fmt.Appendf(nil, "{{g}}%05x%s", i, end)
			if inner := field.Message(); inner != nil {
				element = withLength(ordinary(inner, ""), inner.Fields().Get(0), element)
			}
			e.encoded = withLength(e.encoded, field, element)
		}
		return e
	}
	if field.Message() != nil || isText(field) {
		all = append(all, distinct(most-2, 11), distinct(3*mib/longest, longest), distinct(15*mib/longest, longest))
	}
	return all
}

// ordinary returns an encoded message that gets past its handler's first checks. It names nothing outside the folder.
func ordinary(message protoreflect.MessageDescriptor, folder string) (encoded []byte) {
	texts := map[protoreflect.Name]string{
		"table": "t", "key": "{{g}}k", "keys": "{{g}}k", "patterns": "t", "name": "n", "new_name": "m", "url": filepath.Join(folder, "none"),
	}
	for i := range message.Fields().Len() {
		switch field := message.Fields().Get(i); field.Name() {
		case "writes":
			encoded = withLength(encoded, field, ordinary(field.Message(), folder))
		case "action", "absent", "limit":
			encoded = protowire.AppendVarint(protowire.AppendTag(encoded, field.Number(), protowire.VarintType), 1)
		default:
			if text := texts[field.Name()]; text != "" && isText(field) {
				encoded = withLength(encoded, field, []byte(text))
			}
		}
	}
	return encoded
}

// encodedCodec sends requests that are encoded already, and drops replies.
type encodedCodec struct{}

func (encodedCodec) Name() string                         { return "proto" }
func (encodedCodec) Unmarshal(mem.BufferSlice, any) error { return nil }

func (encodedCodec) Marshal(request any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(request.([]byte))}, nil
}

// callEncoded makes a call of any kind, and returns how it ended.
func callEncoded(ctx context.Context, conn *grpc.ClientConn, method string, request []byte, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, method, grpc.ForceCodecV2(encodedCodec{}), grpc.MaxCallRecvMsgSize(rpc.MaxMessage))
	if err != nil {
		return err
	}
	for err = stream.SendMsg(request); err == nil; {
		err = stream.RecvMsg(nil)
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// burst makes a call many times at once, over all the connections. Any of them may be refused, or be given up.
func burst(ctx context.Context, conns []*grpc.ClientConn, method string, request []byte, calls int, timeout time.Duration) {
	var all sync.WaitGroup
	for i := range calls {
		all.Go(func() { _ = callEncoded(ctx, conns[i%len(conns)], method, request, timeout) })
	}
	all.Wait()
}

// plainConns returns two connections to a process, as a program in another language would make.
func (o *operator) plainConns(name string) (conns []*grpc.ClientConn) {
	folder, err := trust.Load(o.dir)
	o.must(err)
	for _, p := range o.processes().Processes() {
		for p.Name == name && len(conns) < 2 {
			conn, err := grpc.NewClient("passthrough:///"+p.Listen, grpc.WithNoProxy(), grpc.WithTransportCredentials(credentials.NewTLS(folder.ClientTLS())))
			o.must(err)
			o.Cleanup(func() { _ = conn.Close() })
			conns = append(conns, conn)
		}
	}
	return conns
}

func TestExtremeRequestsStayWithinASmallServersMemory(t *testing.T) {
	const limit = 512 * mib
	t.Parallel()
	for _, service := range []protoreflect.FullName{
		"longshore.v1.KV", "longshore.v1.Directory", "longshore.v1.Admin", "longshore.transport.Paths", "grpc.health.v1.Health", "grpc.reflection.v1.ServerReflection",
	} {
		t.Run(string(service.Name()), func(t *testing.T) {
			o, random := newMeasuringOperator(t), rand.New(rand.NewPCG(*extremesSeed, 0))
			o.upWithMemory(limit)
			o.run("table", "create", "t")
			o.run("table", "create", "other")
			o.run("put", "other", "k", "kept")
			var conns []*grpc.ClientConn
			if service.Name() != "Admin" {
				conns = o.plainConns("node-1")
			}
			if service.Name() != "KV" {
				conns = append(conns, o.plainConns(o.leadingCoordinator())...)
			}
			described, err := protoregistry.GlobalFiles.FindDescriptorByName(service)
			o.must(err)
			methods := described.(protoreflect.ServiceDescriptor).Methods()
			for i := range methods.Len() {
				o.sendExtremes(conns, methods.Get(i), random, limit)
				if methods.Get(i).Name() == "Freeze" { // some of those were valid orders
					o.retry("unfreeze")
				}
			}
			o.eventually(func() error {
				value, err := o.client().Get(o.ctx, "other", []byte("k"))
				return unless(string(value) == "kept", "another table's key has %q, %v", value, err)
			})
			o.retry("table", "create", "later")
			o.logPeaks()
		})
	}
}

func (o *operator) sendExtremes(conns []*grpc.ClientConn, method protoreflect.MethodDescriptor, random *rand.Rand, limit int) {
	name := fmt.Sprintf("/%s/%s", method.Parent().FullName(), method.Name())
	for e := range extremesOf(method.Input(), random) {
		request := append(ordinary(method.Input(), o.work), e.encoded...)
		if e.pastLimit {
			if err := callEncoded(o.ctx, conns[random.IntN(len(conns))], name, request, testTimeout); !errors.Is(err, rpc.ErrBusy) && api.ReasonOf(err) != api.Reason_REASON_INVALID {
				o.Errorf("%s with %s gave %.200v", name, e.what, err)
			}
		}
		calls := len(conns)
		if len(request) > 32<<10 {
			calls = 64
		}
		burst(o.ctx, conns, name, request, calls, time.Second)
		o.requirePeaks(limit, name+" with "+e.what)
	}
}

// These requests are within every limit, and take far more memory than their size.
func TestSmallCostlyRequestsStayWithinASmallNodesMemory(t *testing.T) {
	const limit = 512 * mib
	o := newMeasuringOperator(t)
	o.upWithMemory(limit)
	o.run("table", "create", "t")
	large, value := []byte("{{g}}large"), []byte(noise(1, backup.MaxValue))
	o.must(o.client().Put(o.ctx, "t", large, value))
	digest, put := sha256.Sum256(value), []*api.Write{{Key: []byte("{{g}}small")}}
	var short [][]byte
	for i := range 5000 {
		short = append(short, fmt.Appendf(nil, "%04x", i))
	}
	var wild []string
	for i := range 10_000 {
		wild = append(wild, fmt.Sprintf("?????????%04d", i))
	}
	digests := &api.CommitRequest{Table: "t", Writes: put}
	digests.Conditions = slices.Repeat([]*api.Condition{{Key: large, Test: &api.Condition_ValueSha256{ValueSha256: digest[:]}}}, api.MaxItems-1)
	conns := o.plainConns("node-1")
	o.eventually(func() error { _, err := api.NewKVClient(conns[0]).Commit(o.ctx, digests); return err })
	for _, test := range []struct {
		method  string
		request proto.Message
		calls   int
	}{
		{api.KV_Commit_FullMethodName, &api.CommitRequest{Table: "t", Writes: put, Conditions: digests.Conditions[:1]}, 600},
		{api.KV_Commit_FullMethodName, digests, 100},
		{api.KV_GetMany_FullMethodName, &api.GetManyRequest{Table: "t", Keys: short}, 600},
		{api.Directory_WaitTables_FullMethodName, &api.WaitTablesRequest{Patterns: []string{"later"}}, 30_000},
		{api.Directory_WaitTables_FullMethodName, &api.WaitTablesRequest{Patterns: []string{strings.Repeat("*?", 2000)}}, 2000},
		{api.Directory_WaitTables_FullMethodName, &api.WaitTablesRequest{Patterns: wild}, 20},
	} {
		request, err := proto.Marshal(test.request)
		o.must(err)
		burst(o.ctx, conns, test.method, request, test.calls, 3*time.Second)
		o.requirePeaks(limit, fmt.Sprintf("%d calls of %s", test.calls, test.method))
	}
	o.logPeaks()
}
