package storetest

import (
	"context"
	"crypto/tls"
	"net"
	"path/filepath"
	"time"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/storeclient"
	"valmont.example/kestrel/internal/transport/credentials"
)

// Calibrator restarts the stores with TLS on their users' ports, and returns a client with a calibrator's credentials.
func (c *Cluster) Calibrator() *storeclient.Client {
	check := func(err error) {
		if c.t.Helper(); err != nil {
			c.t.Fatal(err)
		}
	}
	dir, kit := filepath.Join(c.dir, "credentials"), filepath.Join(c.dir, "job")
	check(credentials.Create(dir))
	check(credentials.Issue(dir, credentials.Identity{Name: "job", Role: credentials.Calibrator}, time.Hour, kit))
	job, err := credentials.LoadUser(kit)
	check(err)
	c.credentials, err = credentials.Load(dir, credentials.Node)
	check(err)
	for i := range c.Nodes {
		c.Restart(i)
	}
	client := storeclient.New(storeclient.Config{Stores: c.Nodes, Dial: func(ctx context.Context, n site.Node) (net.Conn, error) {
		conn, err := c.UserConfig().Dial(ctx, n)
		if err != nil {
			return nil, err
		}
		return tls.Client(conn, job.ClientTLS()), nil
	}})
	c.t.Cleanup(client.Close)
	return client
}
