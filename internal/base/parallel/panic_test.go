package parallel

import (
	"context"
	"iter"
	"os"
	"os/exec"
	"strings"
	"testing"
	"testing/synctest"
)

func plant() { panic(Planted("planted")) }

// The bubble also fails a test that leaves a goroutine waiting.
func TestAPanicReachesTheWaiter(t *testing.T) {
	at := func(wanted, i int) (int, error) {
		if i == wanted {
			plant()
		}
		return i, nil
	}
	numbers := func(bad int) iter.Seq2[int, error] {
		return func(yield func(int, error) bool) {
			for i := 0; i < 20 && yield(at(bad, i)); i++ {
			}
		}
	}
	pipeline := func(source, convert, consume int) func(context.Context) {
		return func(ctx context.Context) {
			_ = Pipeline(ctx, 4, func(context.Context) iter.Seq2[int, error] { return numbers(source) },
				func(i int) (int, error) { return at(convert, i) }, func(i int) error { _, err := at(consume, i); return err })
		}
	}
	streams := func(source, work int) func(context.Context) {
		return func(ctx context.Context) {
			_ = Streams(ctx, numbers(source), 4, func(int) int64 { return 1 },
				func(_ context.Context, i int, _ func(int) error) error { _, err := at(work, i); return err }, func(int, int) error { return nil })
		}
	}
	for name, wait := range map[string]func(context.Context){
		"Tasks": func(ctx context.Context) {
			ctx, cancel := context.WithCancel(ctx)
			tasks := Tasks{Cancel: cancel}
			tasks.Go(plant)
			<-ctx.Done()
			tasks.Wait()
		},
		"Group": func(ctx context.Context) {
			group, ctx := WithContext(ctx)
			group.Go(func() error { <-ctx.Done(); return nil })
			group.Go(func() error { plant(); return nil })
			_ = group.Wait()
		},
		"Start": func(context.Context) { _, _ = Start(func() (int, error) { return at(0, 0) })() },
		"Ordered": func(ctx context.Context) {
			_ = Ordered(ctx, 20, 4, func(_ context.Context, i int) (int, error) { return at(5, i) }, func(i, _ int) error {
				if i >= 5 {
					t.Errorf("result %d was used", i)
				}
				return nil
			})
		},
		"Pipeline's source": pipeline(5, -1, -1), "Pipeline's work": pipeline(-1, 5, -1), "Pipeline's consumer": pipeline(-1, -1, 5),
		"Streams' source": streams(5, -1), "Streams' work": streams(-1, 5),
	} {
		synctest.Test(t, func(t *testing.T) {
			if p := Catch(func() { wait(t.Context()) }); p == nil || !strings.Contains(p.Error(), "parallel.plant(") {
				t.Errorf("%s gave %v", name, p)
			}
		})
	}
}

func TestNoTestSurvivesAPanicThatWasNotPlanted(t *testing.T) {
	const inside = "LONGSHORE_TEST_PANIC"
	if os.Getenv(inside) != "" {
		_ = Catch(func() { panic("a real bug") })
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), inside+"=1")
	if output, err := child.CombinedOutput(); err == nil || !strings.Contains(string(output), "a real bug") {
		t.Errorf("the process ended with %v:\n%s", err, output)
	}
}
