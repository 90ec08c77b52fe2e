package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"github.com/longshore-db/longshore/client"
)

func Example() {
	ctx := context.Background()
	c, err := client.Open("cluster")
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	if err := c.Put(ctx, "orders", []byte("1001"), []byte("shipped")); err != nil {
		log.Fatal(err)
	}
	switch value, err := c.Get(ctx, "orders", []byte("1001")); {
	case errors.Is(err, client.ErrNoSuchKey):
		fmt.Println("someone deleted it")
	case err != nil:
		log.Fatal(err)
	default:
		fmt.Printf("%s\n", value)
	}
}

func ExampleClient_Scan() {
	c, err := client.Open("cluster")
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	for pair, err := range c.Scan(context.Background(), "orders", client.Prefix([]byte("10"))) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%s = %s\n", pair.Key, pair.Value)
	}
}

func ExamplePrefix() {
	for _, prefix := range []string{"order/", "a\xff", "\xff"} {
		r := client.Prefix([]byte(prefix))
		fmt.Printf("%q to %q\n", r.Start, r.End)
	}
	// Output:
	// "order/" to "order0"
	// "a\xff" to "b"
	// "\xff" to ""
}
