// This client writes one key to etcd. The module also pins the etcd server that tests build.
//
//	etcd URL KEY VALUE
package main

import (
	"context"
	"log"
	"os"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

func main() {
	client, err := clientv3.NewFromURL(os.Args[1])
	if err == nil {
		err = save(client, os.Args[2], os.Args[3])
	}
	if err != nil {
		log.Fatal(err)
	}
}

func save(client *clientv3.Client, key, value string) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	_, err := client.Put(ctx, key, value)
	return err
}
