package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	readWithin  = 2 * time.Minute // of a whole pack, or a long listing
	writeWithin = 5 * time.Minute
)

// s3 is a pack.Bucket at an S3-compatible service.
type s3 struct {
	client         minio.Core
	bucket, prefix string
}

// openS3 takes https://HOST/BUCKET, with any prefix after it. The keys come only from the environment.
func openS3(place string) (*s3, error) {
	u, err := url.Parse(place)
	if err != nil || u.User != nil { // neither message may repeat it, since it may hold a secret
		return nil, errors.New("a bucket's address is https://HOST/BUCKET, with no keys in it")
	}
	bucket, prefix, _ := strings.Cut(strings.Trim(u.Path, "/"), "/")
	if u.Scheme != "https" && u.Scheme != "http" || u.Host == "" || bucket == "" || u.RawQuery != "" {
		return nil, fmt.Errorf("%q is not a bucket's address, such as \"https://s3.eu-west-1.amazonaws.com/BUCKET\"", place)
	}
	id, secret := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	if id == "" || secret == "" {
		return nil, errors.New("a bucket needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the node's environment")
	}
	client, err := minio.NewCore(u.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(id, secret, os.Getenv("AWS_SESSION_TOKEN")),
		Secure: u.Scheme == "https", Region: os.Getenv("AWS_REGION"),
		MaxRetries: 2, // the node has its own
	})
	if err != nil {
		return nil, err
	}
	return &s3{*client, bucket, prefix}, nil
}

func (s *s3) key(name string) string { return path.Join(s.prefix, name) }

// inOurTerms gives the error that pack.Bucket names. A missing bucket is not a missing file: it is far more likely a wrong setting.
func inOurTerms(err error) error {
	response := minio.ToErrorResponse(err)
	if response.XMLName.Local == "" { // the library made the code up from the status, which may be a proxy's
		return err
	}
	if response.Code == minio.NoSuchKey {
		return fs.ErrNotExist
	}
	return err
}

// Create asks only for what every service has: some refuse a conditional write, and some one with no checksum.
// So it looks first. Two writers of one pack have the same bytes, and of two marks the loser sees the other at its next look.
func (s *s3) Create(name string, data []byte) error {
	if _, err := s.Read(name, 0, 1); !errors.Is(err, fs.ErrNotExist) { // the answer to a HEAD could be a proxy's
		return cmp.Or(err, fs.ErrExist)
	}
	ctx, cancel := context.WithTimeout(context.Background(), writeWithin)
	defer cancel()
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true}
	_, err := s.client.Client.PutObject(ctx, s.bucket, s.key(name), bytes.NewReader(data), int64(len(data)), options)
	return err
}

func (s *s3) Read(name string, offset, size uint64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), readWithin)
	defer cancel()
	var options minio.GetObjectOptions
	if err := options.SetRange(int64(offset), int64(offset+size-1)); err != nil {
		return nil, err
	}
	body, _, header, err := s.client.GetObject(ctx, s.bucket, s.key(name), options)
	if minio.ToErrorResponse(err).Code == minio.InvalidRange { // the file is short
		return nil, nil
	} else if err != nil {
		return nil, inOurTerms(err)
	}
	if err := skipTo(offset, body, header.Get("Content-Range")); err != nil {
		return nil, errors.Join(err, body.Close())
	}
	data := bytes.NewBuffer(make([]byte, 0, size+bytes.MinRead))
	_, err = data.ReadFrom(io.LimitReader(body, int64(size)))
	return data.Bytes(), errors.Join(err, body.Close())
}

// skipTo passes over what an answer has before an offset. A server may ignore a range, and then names none.
func skipTo(offset uint64, body io.Reader, contentRange string) error {
	var start uint64
	if _, err := fmt.Sscanf(contentRange, "bytes %d-", &start); contentRange != "" && err != nil || start > offset {
		return fmt.Errorf("asked for a file from byte %d, the bucket gave %q", offset, contentRange)
	}
	if _, err := io.CopyN(io.Discard, body, int64(offset-start)); !errors.Is(err, io.EOF) { // the file may be short
		return err
	}
	return nil
}

func (s *s3) List(folder string) (map[string]uint64, error) {
	ctx, cancel := context.WithTimeout(context.Background(), readWithin)
	defer cancel()
	sizes := map[string]uint64{}
	for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: s.key(folder) + "/", Recursive: true}) {
		if object.Err != nil {
			return nil, object.Err
		}
		sizes[folder+"/"+path.Base(object.Key)] = uint64(object.Size)
	}
	return sizes, ctx.Err() // a listing that is cut short ends without an error
}
