package whole_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/lab/chaos/damage"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
	"github.com/longshore-db/longshore/test/whole"
)

// The fuzz tests look for panics, which no code survives in a test unless they are planted, and for a great use of memory.

// memoryCap is for a whole simulation, with all its processes and their disks.
const memoryCap = 1 << 30

// fuzz is [whole.RunSeeds] under memoryCap.
func fuzz(t *testing.T, seeds uint64, scenario func(*whole.World), more ...uint64) {
	if whole.Inside() {
		debug.SetMemoryLimit(memoryCap * 3 / 4) // so that garbage does not count
		go func() {
			heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
			for range time.Tick(10 * time.Millisecond) {
				if metrics.Read(heap); heap[0].Value.Uint64() > memoryCap {
					runtime.GC() // which brings the profile up to date
					profile, err := os.CreateTemp("", "longshore-heap-")
					if err == nil {
						err = pprof.WriteHeapProfile(profile)
					}
					panic(fmt.Sprintf("the simulation uses %d MiB; see `go tool pprof %s` (error: %v)", heap[0].Value.Uint64()>>20, profile.Name(), err))
				}
			}
		}()
	}
	whole.RunSeeds(t, seeds, func(w *whole.World) {
		w.Must(os.Chdir(w.Dir)) // in case any text is taken for a path
		scenario(w)
	}, more...)
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// oddTexts name no host, and no path outside the working folder.
var oddTexts = []string{
	"", " ", "x", "node1", "node/", "node/x", "coordinator/", "coordinator/x", "*", "**", "[", "[a-", "\\", "{a,b}", "a/", "a//b", "\x00", "\n", "é\u202e", "%s%n",
	"20300101", "20300101-000000.000-00000000", "99999999-999999.999-ffffffff", "@", "a@2", strings.Repeat("n", 127), strings.Repeat("*", 500), strings.Repeat("é", 40_000),
}

var oddNumbers = []int64{1, 2, 3, -1, 100, 1000, 60_000, 1 << 20, math.MaxInt32, math.MinInt32, 1 << 32, 1 << 53, 1 << 62, math.MaxInt64, math.MinInt64, 1893456010000}

// A requestMaker fills in any message at random.
type requestMaker struct {
	*rand.Rand
	// real has values that get past the first checks, by the name of a field.
	real map[protoreflect.Name][]string
}

func (m requestMaker) fill(message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		// Most requests with many fields are refused, so set about three of them, and nearly always what they act on.
		if subject := slices.Contains([]protoreflect.Name{"url", "name", "action"}, field.Name()) || field.Number() == 1; subject && m.IntN(10) == 0 || !subject && m.IntN(fields.Len()+2) >= 3 {
			continue
		}
		switch {
		case field.IsMap():
			entries := message.Mutable(field).Map()
			entries.Set(m.value(field.MapKey(), nil).MapKey(), m.value(field.MapValue(), entries.NewValue))
		case field.IsList():
			list := message.Mutable(field).List()
			for range oneOf(m.Rand, 1, 1, 1, 2, 3, 40) {
				list.Append(m.value(field, list.NewElement))
			}
		default:
			message.Set(field, m.value(field, func() protoreflect.Value { return message.NewField(field) }))
		}
	}
}

func (m requestMaker) value(field protoreflect.FieldDescriptor, empty func() protoreflect.Value) protoreflect.Value {
	number := oneOf(m.Rand, oddNumbers...)
	switch field.Kind() {
	case protoreflect.MessageKind, protoreflect.GroupKind:
		value := empty()
		m.fill(value.Message())
		return value
	case protoreflect.StringKind:
		if known := m.real[field.Name()]; len(known) > 0 && m.IntN(4) > 0 {
			return protoreflect.ValueOf(oneOf(m.Rand, known...))
		}
		return protoreflect.ValueOf(oneOf(m.Rand, oddTexts...))
	case protoreflect.BytesKind:
		return protoreflect.ValueOf([]byte(oneOf(m.Rand, "\xff\xff", "\x00\x00\x00\x00\x00\x00\x00\x01k", oneOf(m.Rand, oddTexts...))))
	case protoreflect.EnumKind:
		if values := field.Enum().Values(); m.IntN(8) > 0 {
			return protoreflect.ValueOf(values.Get(m.IntN(values.Len())).Number())
		}
		return protoreflect.ValueOf(protoreflect.EnumNumber(number))
	case protoreflect.BoolKind:
		return protoreflect.ValueOf(true)
	case protoreflect.Int32Kind, protoreflect.Sint32Kind, protoreflect.Sfixed32Kind:
		return protoreflect.ValueOf(int32(number))
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		return protoreflect.ValueOf(uint32(number))
	case protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
		return protoreflect.ValueOf(uint64(number))
	case protoreflect.FloatKind:
		return protoreflect.ValueOf(float32(number))
	case protoreflect.DoubleKind:
		return protoreflect.ValueOf(oneOf(m.Rand, float64(number), math.NaN(), math.Inf(1)))
	}
	return protoreflect.ValueOf(number)
}

func newMessage(w *whole.World, descriptor protoreflect.MessageDescriptor) proto.Message {
	kind, err := protoregistry.GlobalTypes.FindMessageByName(descriptor.FullName())
	w.Must(err)
	return kind.New().Interface()
}

func methodsOf(w *whole.World, services ...grpc.ServiceDesc) (all []protoreflect.MethodDescriptor) {
	for _, service := range services {
		found, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(service.ServiceName))
		w.Must(err)
		methods := found.(protoreflect.ServiceDescriptor).Methods()
		for i := range methods.Len() {
			all = append(all, methods.Get(i))
		}
	}
	return all
}

// call sends a request, and reads all its replies.
func call(w *whole.World, conn grpc.ClientConnInterface, method protoreflect.MethodDescriptor, request proto.Message) error {
	ctx, cancel := context.WithTimeout(w.Context(), 2*time.Second)
	defer cancel()
	name, reply := fmt.Sprintf("/%s/%s", method.Parent().FullName(), method.Name()), newMessage(w, method.Output())
	if !method.IsStreamingServer() {
		return conn.Invoke(ctx, name, request, reply)
	}
	stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, name)
	if err == nil && stream.SendMsg(request) == nil {
		err = stream.CloseSend()
	}
	for err == nil {
		err = stream.RecvMsg(reply)
	}
	return err
}

func TestFuzzedCallsStopNoCoordinator(t *testing.T) {
	fuzz(t, 3, func(w *whole.World) {
		single, _ := w.Store.Generate("single", gen.Config{Tables: 3, Files: 4, Bytes: 1 << 16, Seed: w.Seed})
		other, c := newSource(w, "other"), w.NewCluster("main", 4)
		other.addPoint()
		other.Machines().Each((*whole.Machine).Kill)
		leaving := whole.Machines{c.Machine("node-4"), c.Machine("coordinator-3")} // which calls may remove
		leaving.Each(func(m *whole.Machine) { m.Excuse(damage.LostDisk) })
		c.Exited = func(m *whole.Machine, err error) {
			if !slices.Contains(leaving, m) {
				w.Errorf("%s exited: %v", m, err)
			}
		}
		c.Run("table", "create", "a")
		c.Run("put", "a", "key", "value")
		own := w.Store.URL("own")
		c.Run("backup", "--repo", own, "--every", "5s", "--keep-last", "3", "--id", "standing", "--detach")
		c.Run("restore", other.url, "--follow", "--prefix", "s/", "--id", "standby", "--detach")
		c.Run("restore", single, "--prefix", "slow/", "--rate-limit", "1kB/s", "--id", "slow", "--detach")

		urls := []string{single, other.url, own, own, w.Store.URL("new"), w.Store.URL(""), w.Store.URL("single/pages"), w.Store.URL(strings.Repeat("u/", 600))}
		tables, members := []string{"a", "b", "s/a", "*", "slow/*"}, []string{"node-4", "node/node-4", "coordinator-3"}
		maker := requestMaker{w.Random, map[protoreflect.Name][]string{
			"url": urls, "mirrors": urls, "from": urls, "id": {"standing", "standby", "slow", "new"}, "point": {other.newest}, "gone": members,
			"name": slices.Concat(tables, members), "new_name": tables, "table": tables, "tables": tables, "exclude": tables, "first": tables,
			"prefix": {"p/", "q/", "s/"}, "keep_old": {"old/"}, "group_by": {"/"},
		}}
		folder, err := trust.Load(c.Dir)
		w.Must(err)
		pool := rpc.NewPool(folder, c.Operator.NewProgram().Dial)
		methods := methodsOf(w, api.Admin_ServiceDesc, api.Directory_ServiceDesc)
		for range 12 {
			leader := c.Leader()
			var calls sync.WaitGroup
			for _, method := range methods {
				for range 1 + method.Input().Fields().Len() {
					request, to := newMessage(w, method.Input()), oneOf(w.Random, c.Coordinators()...)
					if maker.fill(request.ProtoReflect()); leader != nil && w.Random.IntN(10) > 0 {
						to = leader
					}
					wait := time.Duration(w.Random.IntN(1000)) * time.Millisecond
					calls.Go(func() {
						time.Sleep(wait)
						if err := call(w, pool.Conn(to.Address()), method, request); status.Code(err) == codes.Internal {
							w.Errorf("%s of %.1000v: %v", method.Name(), request, err)
						}
					})
				}
			}
			calls.Wait()
		}
		w.Within(time.Minute, func() error { return c.Start("jobs").Err() })
	})
}
