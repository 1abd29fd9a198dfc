package destination

import (
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/pace"
)

const (
	// stallTimeout ends a request in which no byte moves.
	stallTimeout = 30 * time.Second
	// maxPutBytes is the most that S3 takes in one request. Unlike a multipart upload, a single request leaves nothing
	// behind if it is cut off.
	maxPutBytes = 5 << 30
	partBytes   = 64 << 20
)

// bucket is a destination in S3-compatible storage.
type bucket struct {
	client            minio.Core
	name, prefix, url string
	lease             time.Duration // of its lock
	versioned         atomic.Bool   // the server has given a version to something that was written
}

// openBucket talks only to the endpoint that the user names.
func openBucket(u *url.URL, below []string) (Destination, error) {
	query := u.Query()
	endpoint, err := site.ParseEndpoint(cmp.Or(query.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL")))
	if err != nil {
		return nil, err
	}
	options := &minio.Options{
		Creds:  credentials.New(keys{}),
		Secure: endpoint.Scheme == "https", Region: cmp.Or(query.Get("region"), os.Getenv("AWS_REGION")), MaxRetries: 2,
		Transport: keepingRules{&http.Transport{Proxy: http.ProxyFromEnvironment, DialContext: dial, MaxIdleConnsPerHost: 64, DisableCompression: true}},
	}
	b := &bucket{lease: leasePeriod, name: u.Host, prefix: path.Join("/", u.Path, path.Join(below...))}
	settings := "endpoint=" + endpoint.Scheme + "://" + endpoint.Host
	if options.Region != "" {
		settings += "&region=" + url.QueryEscape(options.Region)
	}
	if query.Get("use_path_style") == "true" {
		options.BucketLookup, settings = minio.BucketLookupPath, settings+"&use_path_style=true"
	}
	b.url = (&url.URL{Scheme: "s3", Host: b.name, Path: b.prefix, RawQuery: settings}).String()
	if b.client.Client, err = minio.New(endpoint.Host, options); err != nil {
		return nil, err
	}
	b.client.SetS3EnableDualstack(false) // or the library would call other hosts of Amazon's
	return b, nil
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

// explain adds the file's name to an error of the S3 library, and turns a missing key into fs.ErrNotExist. The library
// makes up that code for any 404, so it counts only if the answer's body has it.
func (b *bucket) explain(name string, err error) error {
	switch answer := minio.ToErrorResponse(err); {
	case err == nil:
		return nil
	case isBare404(err):
		err = errors.New("the answer is 404 with no S3 error in it, as from a gateway whose server is away")
	case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
		err = errBrokenOff
	case answer.Code == minio.NoSuchKey:
		err = fs.ErrNotExist
	case answer.Code == "InvalidObjectState":
		err = ErrCold
	case answer.StatusCode == http.StatusForbidden:
		err = fmt.Errorf("%w (%w; check AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or ~/.aws/credentials)", err, fs.ErrPermission)
	}
	return fmt.Errorf("s3://%s/%s: %w", b.name, b.key(name), err)
}

// errBrokenOff says nothing of the file's own length.
var errBrokenOff = errors.New("the answer ended too soon")

func isBare404(err error) bool {
	answer := minio.ToErrorResponse(err)
	return answer.StatusCode == http.StatusNotFound && answer.XMLName.Local == ""
}

// whileOverloaded repeats a request that the server has answered with a status which asks for that, for about 6 s.
// The library cannot repeat a request whose body is a stream, and its own limit on tries is low because it also applies
// to a server that hangs.
func whileOverloaded(ctx context.Context, request func() error) error {
	for pause := 100 * time.Millisecond; ; pause *= 2 {
		err := request()
		status := minio.ToErrorResponse(err).StatusCode
		overloaded := status == http.StatusTooManyRequests || status >= http.StatusInternalServerError && status != http.StatusNotImplemented
		if !overloaded || pause > 4*time.Second || !pace.Sleep(ctx, pause) {
			return err
		}
	}
}

// put sends the content's MD5 ahead of it, without which a bucket with Object Lock refuses a file.
// A block is too large to hold in memory for that, so the content is produced twice.
func (b *bucket) put(ctx context.Context, name string, content func(io.Writer) error, options minio.PutObjectOptions) error {
	sum := countingHash{Hash: md5.New()}
	if err := content(&sum); err != nil {
		return err
	}
	var unproduced error
	err := whileOverloaded(ctx, func() (err error) {
		unproduced, err = b.send(ctx, name, content, sum, options)
		return err
	})
	return cmp.Or(unproduced, b.explain(name, err))
}

// send makes one try at a put. It returns the error of content, and that of the request.
func (b *bucket) send(ctx context.Context, name string, content func(io.Writer) error, sum countingHash, options minio.PutObjectOptions) (unproduced, err error) {
	var stored minio.UploadInfo
	body, sink := io.Pipe()
	produced := make(chan error, 1)
	go func() {
		err := content(sink)
		sink.CloseWithError(err)
		produced <- err
	}()
	if options.DisableContentSha256 = true; sum.bytes <= maxPutBytes { // the MD5 is signed
		stored, err = b.client.PutObject(ctx, b.name, b.key(name), body, sum.bytes, base64.StdEncoding.EncodeToString(sum.Sum(nil)), "", options)
	} else {
		options.PartSize, options.SendContentMd5 = partBytes, true
		stored, err = b.client.Client.PutObject(ctx, b.name, b.key(name), body, sum.bytes, options)
	}
	_ = body.Close() // it cannot fail
	if failure := <-produced; failure != nil && !errors.Is(failure, io.ErrClosedPipe) {
		return failure, nil
	}
	if stored.VersionID != "" && stored.VersionID != "null" {
		b.versioned.Store(true)
	}
	return nil, err
}

type countingHash struct {
	hash.Hash
	bytes int64
}

func (c *countingHash) Write(p []byte) (int, error) {
	c.bytes += int64(len(p))
	return c.Hash.Write(p)
}

func (b *bucket) get(ctx context.Context, name string, options minio.GetObjectOptions, read func(io.Reader) error) (etag string, err error) {
	var body io.ReadCloser
	var info minio.ObjectInfo
	err = whileOverloaded(ctx, func() (err error) {
		body, info, _, err = b.client.GetObject(ctx, b.name, b.key(name), options)
		return err
	})
	if err == nil {
		err = errors.Join(read(body), body.Close())
	}
	return info.ETag, b.explain(name, err)
}

// uncached returns options that ask the server itself, and not a proxy's cache.
func uncached() (options minio.GetObjectOptions) {
	options.Set("Cache-Control", "no-cache")
	return options
}

func (b *bucket) ReadBack(ctx context.Context, name string, w io.Writer) error {
	_, err := b.get(ctx, name, uncached(), func(body io.Reader) error {
		_, err := io.CopyBuffer(w, body, make([]byte, ioBytes))
		return err
	})
	return err
}

func (b *bucket) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+int64(len(p))-1); err != nil {
		return err
	}
	_, err := pace.Awake(func() (string, error) {
		return b.get(ctx, name, options, func(body io.Reader) error {
			_, err := io.ReadFull(body, p)
			return err
		})
	})
	return err
}

func (b *bucket) stat(ctx context.Context, name string) (info minio.ObjectInfo, err error) {
	err = whileOverloaded(ctx, func() (err error) {
		info, err = b.client.StatObject(ctx, b.name, b.key(name), uncached())
		if !isBare404(err) {
			return err
		}
		// The answer to a HEAD has no body, so only a GET shows who has said so.
		var body io.ReadCloser
		if body, info, _, err = b.client.GetObject(ctx, b.name, b.key(name), uncached()); err == nil {
			err = body.Close()
		}
		return err
	})
	return info, err
}

func (b *bucket) Size(ctx context.Context, name string) (int64, error) {
	info, err := b.stat(ctx, name)
	return info.Size, b.explain(name, err)
}

func (b *bucket) List(ctx context.Context) (names []string, _ error) {
	prefix := strings.TrimPrefix(b.key("")+"/", "/")
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: prefix}) {
		if object.Err != nil {
			return nil, b.explain("", object.Err)
		}
		names = append(names, strings.TrimPrefix(object.Key, prefix))
	}
	return names, ctx.Err() // the library ends the list without an error then
}
