// Warehouse is an example of workers that compete for orders, and keep their counts right while nodes crash.
//
//	warehouse CREDENTIALS fill ORDERS    adds the stock, and that many orders for each product
//	warehouse CREDENTIALS work NAME      ships orders until none is open; run several at once, with different names
//	warehouse CREDENTIALS audit          fails unless the stock that is gone equals the orders that were shipped
//
// It needs the table "warehouse". Each product is a key group, so one batch can change its stock and one of its orders:
//
//	{{bolts}}order/000017 = "open", and later the name of the worker that shipped it
//	{{bolts}}stock        = how many are left
package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"strconv"

	"github.com/longshore-db/longshore/client"
)

const (
	table      = "warehouse"
	open       = "open"
	firstStock = 1_000_000
)

var products = []string{"bolts", "nails", "nuts", "screws"}

func stockKey(product string) []byte    { return []byte("{{" + product + "}}stock") }
func orderPrefix(product string) []byte { return []byte("{{" + product + "}}order/") }

func main() {
	if err := run(context.Background(), os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, args []string) error {
	usage := errors.New("usage: warehouse CREDENTIALS (fill ORDERS | work NAME | audit)")
	if len(args) < 2 {
		return usage
	}
	c, err := client.Open(args[0])
	if err != nil {
		return err
	}
	defer c.Close()
	switch {
	case args[1] == "fill" && len(args) == 3:
		orders, err := strconv.Atoi(args[2])
		if err != nil {
			return err
		}
		return fill(ctx, c, orders)
	case args[1] == "work" && len(args) == 3:
		return work(ctx, c, "shipped by "+args[2])
	case args[1] == "audit":
		return audit(ctx, c)
	}
	return usage
}

func fill(ctx context.Context, c *client.Client, orders int) error {
	w := c.NewWriter(ctx)
	for _, product := range products {
		err := w.Put(table, stockKey(product), []byte(strconv.Itoa(firstStock)))
		for i := 0; i < orders && err == nil; i++ {
			err = w.Put(table, fmt.Appendf(orderPrefix(product), "%06d", i), []byte(open))
		}
		if err != nil {
			return err
		}
	}
	return w.Flush()
}

// work prints the key of each order that this worker ships. mark is what it leaves in them.
func work(ctx context.Context, c *client.Client, mark string) error {
	for _, i := range rand.Perm(len(products)) {
		orders, _, err := listOrders(ctx, c, products[i])
		for errors.Is(err, client.ErrUnavailable) {
			orders, _, err = listOrders(ctx, c, products[i])
		}
		if err != nil {
			return err
		}
		for _, j := range rand.Perm(len(orders)) {
			shipped, err := ship(ctx, c, products[i], orders[j], mark)
			if err != nil {
				return err
			}
			if shipped {
				fmt.Printf("%s\n", orders[j])
			}
		}
	}
	return nil
}

// ship returns once an order is no longer open, and reports whether this worker shipped it.
//
// A batch of unknown outcome needs no special care. Every try requires the order to be open, and an order never
// opens again, so at most one try takes effect, however late it arrives. The order then shows whose it was.
func ship(ctx context.Context, c *client.Client, product string, order []byte, mark string) (bool, error) {
	for {
		found, err := c.GetMany(ctx, table, [][]byte{order, stockKey(product)})
		if errors.Is(err, client.ErrUnavailable) {
			continue
		} else if err != nil {
			return false, err
		}
		state, stock := found[0].Value, found[1].Value
		if string(state) != open {
			return string(state) == mark, nil
		}
		left, err := strconv.Atoi(string(stock))
		if err != nil {
			return false, err
		}
		err = c.Batch(table).
			If(order, client.Equals(state)).Put(order, []byte(mark)).
			If(stockKey(product), client.Equals(stock)).Put(stockKey(product), []byte(strconv.Itoa(left-1))).
			Commit(ctx)
		again := errors.Is(err, client.ErrConditionFailed) || errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrOutcomeUnknown)
		if !again {
			return err == nil, err
		}
	}
}

// listOrders returns the keys of a product's open orders, and counts the others.
func listOrders(ctx context.Context, c *client.Client, product string) (waiting [][]byte, shipped int, _ error) {
	for order, err := range c.Scan(ctx, table, client.Prefix(orderPrefix(product))) {
		switch {
		case err != nil:
			return nil, 0, err
		case bytes.Equal(order.Value, []byte(open)):
			waiting = append(waiting, order.Key)
		default:
			shipped++
		}
	}
	return waiting, shipped, nil
}

// audit is for when no worker runs, since a scan is not a snapshot.
func audit(ctx context.Context, c *client.Client) error {
	for _, product := range products {
		waiting, shipped, err := listOrders(ctx, c, product)
		if err != nil {
			return err
		}
		stock, err := c.Get(ctx, table, stockKey(product))
		if err != nil {
			return err
		}
		fmt.Printf("%s: %d open, %d shipped, %s in stock\n", product, len(waiting), shipped, stock)
		if string(stock) != strconv.Itoa(firstStock-shipped) {
			return fmt.Errorf("the stock of %s is wrong", product)
		}
	}
	return nil
}
