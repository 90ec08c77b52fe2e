package parallel

import (
	"bytes"
	"fmt"
	"regexp"
	"runtime/debug"
	"sync"
	"testing"
)

// A Panic is one that has been caught. It may be raised again on another goroutine, and keeps the first one's stack.
type Panic struct {
	Value any
	Stack []byte
}

// Error has the stack, since it is all that the runtime prints of a Panic that ends a process.
func (p *Panic) Error() string { return fmt.Sprintf("%v\n\n%s", p.Value, p.Stack) }

// Planted is the value of a panic that a test causes on purpose. In a test, no other is caught, so that no bug passes unseen.
type Planted string

// durable matches a call, in a stack, of the code that keeps logs and disks or applies the catalog's log. A panic that
// unwinds one ends the process, since only a restart can bring its memory back in step with its disk.
var durable = regexp.MustCompile(`(?m)^\S+/internal/(replication|storage/engine|keeper|coordinator/(keptlog|raftgroup))\.`)

// Catch calls f, and returns its panic or nil. The caller must not use what f may have left half changed.
func Catch(f func()) (caught *Panic) {
	defer func() { caught = Caught(recover()) }()
	f()
	return nil
}

// Caught converts what recover has returned, unless the process must not survive that.
func Caught(value any) *Panic {
	if p, again := value.(*Panic); again || value == nil {
		return p
	}
	p := &Panic{value, debug.Stack()}
	unwound, _, _ := bytes.Cut(p.Stack, []byte("/parallel.Catch("))
	if _, planted := value.(Planted); testing.Testing() && !planted || durable.Match(unwound) {
		go panic(p) // which nothing further up can recover
		select {}
	}
	return p
}

// Go calls task on a new goroutine for which nobody waits, and then caught if it has panicked.
func Go(task func(), caught func(*Panic)) {
	go func() {
		if p := Catch(task); p != nil {
			caught(p)
		}
	}()
}

// Locked calls f with a lock held, and releases that even if f panics.
func Locked(lock sync.Locker, f func()) {
	lock.Lock()
	defer lock.Unlock()
	f()
}
