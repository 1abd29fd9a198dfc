package destination

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// stallTimeout ends a request in which no byte moves.
	stallTimeout = 30 * time.Second
	// maxPutBytes is the most that S3 takes in one request. One request, unlike parts, leaves nothing behind when it is cut off.
	maxPutBytes = 5 << 30
	partBytes   = 64 << 20
)

var errSecret = errors.New("a destination is recorded, so it may hold no user, password or key: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")

// bucket is a destination in S3-compatible storage.
type bucket struct {
	client            minio.Core
	name, prefix, url string
}

// openBucket takes keys from the environment or the AWS credentials file, and asks no
// service for them. It talks only to the endpoint that the user names.
func openBucket(u *url.URL, below []string) (Destination, error) {
	query, err := url.ParseQuery(u.RawQuery)
	if err != nil || u.Host == "" {
		return nil, errForm
	}
	for key := range query {
		if key != "endpoint" && key != "region" && key != "use_path_style" {
			return nil, fmt.Errorf("s3:// takes endpoint, region and use_path_style, and nothing else; %w", errSecret)
		}
	}
	endpoint, err := url.Parse(cmp.Or(query.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL")))
	switch {
	case err == nil && endpoint.User != nil:
		return nil, errSecret
	case err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "":
		return nil, errors.New("name the S3 server with ?endpoint=https://HOST:PORT, or with AWS_ENDPOINT_URL")
	}
	options := &minio.Options{
		Creds:  credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}),
		Secure: endpoint.Scheme == "https", Region: cmp.Or(query.Get("region"), os.Getenv("AWS_REGION")), MaxRetries: 2,
		Transport: &http.Transport{Proxy: http.ProxyFromEnvironment, DialContext: dial, MaxIdleConnsPerHost: 64, DisableCompression: true},
	}
	b := &bucket{name: u.Host, prefix: path.Join("/", u.Path, path.Join(below...))}
	settings := "endpoint=" + endpoint.Scheme + "://" + endpoint.Host
	if options.Region != "" {
		settings += "&region=" + url.QueryEscape(options.Region)
	}
	if query.Get("use_path_style") == "true" {
		options.BucketLookup, settings = minio.BucketLookupPath, settings+"&use_path_style=true"
	}
	b.url = (&url.URL{Scheme: "s3", Host: b.name, Path: b.prefix, RawQuery: settings}).String()
	b.client.Client, err = minio.New(endpoint.Host, options)
	return b, err
}

func dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: stallTimeout}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return impatient{conn}, nil
}

// impatient is a connection that fails once nothing has moved either way for stallTimeout.
type impatient struct{ net.Conn }

func (c impatient) Read(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(stallTimeout)) // if it is closed, so the read will say
	return c.Conn.Read(p)
}

func (c impatient) Write(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(stallTimeout))
	return c.Conn.Write(p)
}

func (b *bucket) URL() string { return b.url }

func (b *bucket) key(name string) string { return path.Join(b.prefix, name)[1:] }

// explain gives an error of the library the file's name and its usual kind.
func (b *bucket) explain(name string, err error) error {
	switch answer := minio.ToErrorResponse(err); {
	case err == nil:
		return nil
	case answer.Code == minio.NoSuchKey:
		err = fs.ErrNotExist
	case answer.StatusCode == http.StatusForbidden:
		err = fmt.Errorf("%w (check AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY)", err)
	}
	return fmt.Errorf("s3://%s/%s: %w", b.name, b.key(name), err)
}

func (b *bucket) Prepare(ctx context.Context) error {
	exists, err := b.client.BucketExists(ctx, b.name)
	if err == nil && !exists {
		err = errors.New("there is no such bucket; create it first")
	}
	return b.explain("", err)
}

func (b *bucket) Put(ctx context.Context, name string, size int64, content io.Reader) error {
	// The content is not signed, since it is read back and compared.
	options := minio.PutObjectOptions{DisableContentSha256: true, DisableMultipart: size <= maxPutBytes, PartSize: partBytes}
	_, err := b.client.Client.PutObject(ctx, b.name, b.key(name), content, size, options)
	return b.explain(name, err)
}

func (b *bucket) get(ctx context.Context, name string, options minio.GetObjectOptions, read func(io.Reader) error) error {
	body, _, _, err := b.client.GetObject(ctx, b.name, b.key(name), options)
	if err == nil {
		err = errors.Join(read(body), body.Close())
	}
	return b.explain(name, err)
}

func (b *bucket) ReadBack(ctx context.Context, name string, w io.Writer) error {
	var options minio.GetObjectOptions
	options.Set("Cache-Control", "no-cache")
	return b.get(ctx, name, options, func(body io.Reader) error {
		_, err := io.CopyBuffer(w, body, make([]byte, ioBytes))
		return err
	})
}

func (b *bucket) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+int64(len(p))-1); err != nil {
		return err
	}
	return b.get(ctx, name, options, func(body io.Reader) error {
		_, err := io.ReadFull(body, p)
		return err
	})
}

func (b *bucket) Size(ctx context.Context, name string) (int64, error) {
	info, err := b.client.StatObject(ctx, b.name, b.key(name), minio.StatObjectOptions{})
	return info.Size, b.explain(name, err)
}
