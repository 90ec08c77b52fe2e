package process

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/longshore-db/longshore/internal/base/slowtest"
)

func TestADoorOutlastsItsServers(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	d := openDoor(listener)
	defer d.close()
	for range 3 {
		caller, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		lent := d.listener()
		conn, err := lent.Accept()
		if err != nil || conn.RemoteAddr().String() != caller.LocalAddr().String() {
			t.Fatalf("accepted %v, %v", conn, err)
		}
		if err := errors.Join(conn.Close(), caller.Close(), lent.Close()); err != nil {
			t.Fatal(err)
		}
		if _, err := lent.Accept(); !errors.Is(err, net.ErrClosed) {
			t.Fatalf("a closed listener gave %v", err)
		}
	}
}

func TestRunOutlastsStorageFailuresOnly(t *testing.T) {
	slowtest.SkipIfShort(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	other := errors.New("the folder belongs to another process")
	failures := []error{ErrLogCorrupt, pebble.ErrCorruption, syscall.ENOSPC, syscall.EMFILE, syscall.ENFILE, other}
	err = Run(t.Context(), Config{Listener: listener, Log: slog.New(slog.DiscardHandler)}, func(context.Context, Config) error {
		next := failures[0]
		failures = failures[1:]
		return fmt.Errorf("open: %w", next)
	})
	if !errors.Is(err, other) {
		t.Fatalf("Run ended with %v", err)
	}
}
