package importer

import (
	"container/heap"
	"context"
	"io"
)

// merge passes the records of sorted runs to use, in order. The record lasts only
// for the call.
func merge(ctx context.Context, runs []*io.SectionReader, use func(record) error) error {
	var readers runHeap
	for _, run := range runs {
		reader := newRunReader(run)
		if more, err := reader.advance(); err != nil {
			return err
		} else if more {
			heap.Push(&readers, reader)
		}
	}
	var large []byte
	for len(readers) > 0 && ctx.Err() == nil {
		reader := readers[0]
		next, err := reader.take(&large)
		if err != nil {
			return err
		}
		if err := use(next); err != nil {
			return err
		}
		if more, err := reader.advance(); err != nil {
			return err
		} else if more {
			heap.Fix(&readers, 0)
		} else {
			heap.Pop(&readers)
		}
	}
	return ctx.Err()
}

// runHeap keeps the run with the least next record first.
type runHeap []*runReader

func (h *runHeap) Len() int           { return len(*h) }
func (h *runHeap) Less(i, j int) bool { return (*h)[i].head.compare((*h)[j].head) < 0 }
func (h *runHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *runHeap) Push(x any)         { *h = append(*h, x.(*runReader)) }

func (h *runHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
