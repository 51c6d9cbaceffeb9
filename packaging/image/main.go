// Command image packs a static noterelay into a container image, with no container engine and no base image.
//
// It writes an OCI layout to a folder, and the same image to FOLDER.tar for 'docker load'.
package main

import (
	"archive/tar"
	"bytes"
	"cmp"
	"encoding/pem"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"time"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"
	"golang.org/x/crypto/x509roots/fallback/bundle"
)

// user is the one that the charts name as their volumes' group.
const user = 65532

var (
	program = flag.String("program", "", "the static noterelay `file`")
	arch    = flag.String("arch", "amd64", "the program's processor")
	version = flag.String("version", "devel", "the program's version")
	out     = flag.String("out", "", "the `folder` to write")
)

func main() {
	log.SetFlags(0)
	flag.Parse()
	if *program == "" || *out == "" {
		log.Fatal("give -program and -out")
	}
	image, err := build()
	if err == nil {
		err = write(image)
	}
	if err != nil {
		log.Fatal(err)
	}
}

// authorities are those of Mozilla's list that it trusts without conditions. A node needs them for its bucket.
func authorities() (text []byte) {
	for root := range bundle.Roots() {
		if root.Constraint == nil {
			text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Certificate})...)
		}
	}
	return text
}

func files() ([]byte, error) {
	binary, err := os.ReadFile(*program)
	var packed bytes.Buffer
	w := tar.NewWriter(&packed)
	add := func(path string, mode int64, owner int, content []byte) {
		err = cmp.Or(err, w.WriteHeader(&tar.Header{Name: path, Mode: mode, Uid: owner, Gid: owner, Size: int64(len(content)), ModTime: time.Unix(0, 0)}))
		_, writeErr := w.Write(content)
		err = cmp.Or(err, writeErr)
	}
	for _, folder := range []string{"bin/", "etc/", "etc/ssl/", "etc/ssl/certs/"} {
		add(folder, 0o755, 0, nil)
	}
	add("home/", 0o700, user, nil) // a new volume that is mounted here takes this owner
	add("bin/noterelay", 0o755, 0, binary)
	add("etc/ssl/certs/ca-certificates.crt", 0o644, 0, authorities())
	err = cmp.Or(err, w.Close())
	return packed.Bytes(), err
}

func build() (v1.Image, error) {
	packed, err := files()
	if err != nil {
		return nil, err
	}
	layer, err := tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(packed)), nil }, tarball.WithMediaType(types.OCILayer))
	if err != nil {
		return nil, err
	}
	base := mutate.ConfigMediaType(mutate.MediaType(empty.Image, types.OCIManifestSchema1), types.OCIConfigJSON)
	base, err = mutate.ConfigFile(base, &v1.ConfigFile{OS: "linux", Architecture: *arch, RootFS: v1.RootFS{Type: "layers"}, Config: v1.Config{
		Entrypoint: []string{"/bin/noterelay"}, User: fmt.Sprintf("%d:%[1]d", user), WorkingDir: "/home", Env: []string{"PATH=/bin", "HOME=/home"},
		Labels: map[string]string{"org.opencontainers.image.title": "noterelay", "org.opencontainers.image.version": *version},
	}})
	if err != nil {
		return nil, err
	}
	return mutate.AppendLayers(base, layer)
}

func write(image v1.Image) error {
	folder, err := layout.Write(*out, empty.Index)
	if err != nil {
		return err
	}
	return errors.Join(
		folder.AppendImage(image, layout.WithAnnotations(map[string]string{"org.opencontainers.image.ref.name": "latest"})),
		tarball.WriteToFile(*out+".tar", name.MustParseReference("noterelay:latest"), image))
}
