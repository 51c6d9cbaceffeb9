package transport

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"sync"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// tlsConfig returns the settings that both ends share. With a key, it presents
// a self-signed certificate, whose only meaningful field is that key.
func tlsConfig(self ed25519.PrivateKey) (*tls.Config, error) {
	config := &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		SessionTicketsDisabled:      true, // every connection proves its key afresh
		DynamicRecordSizingDisabled: true, // half a frame is of no use to the reader
	}
	if self == nil {
		return config, nil
	}
	if len(self) != ed25519.PrivateKeySize {
		return nil, fmt.Errorf("private key has %d bytes, want %d", len(self), ed25519.PrivateKeySize)
	}
	der, err := certificate(self)
	if err != nil {
		return nil, fmt.Errorf("make certificate: %w", err)
	}
	config.Certificates = []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: quickSigner{self}}}
	return config, nil
}

// A quickSigner makes the same signatures as the standard library, with vector instructions.
type quickSigner struct{ key ed25519.PrivateKey }

func (s quickSigner) Public() crypto.PublicKey { return s.key.Public() }

func (s quickSigner) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	return voi.Sign(voi.PrivateKey(s.key), message), nil
}

// certificates holds one for each public key. A node dials a dead peer again and again, and should not sign each time.
var certificates sync.Map

func certificate(self ed25519.PrivateKey) ([]byte, error) {
	public := self.Public().(ed25519.PublicKey)
	if der, found := certificates.Load(string(public)); found {
		return der.([]byte), nil
	}
	template := &x509.Certificate{}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, self)
	if err == nil {
		certificates.Store(string(public), der)
	}
	return der, err
}

// presentedKey returns the key in the other end's certificate, or nil if it
// sent none. A completed handshake proves that it holds the private half.
func presentedKey(state tls.ConnectionState) (ed25519.PublicKey, error) {
	if len(state.PeerCertificates) == 0 {
		return nil, nil
	}
	key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !ok {
		return nil, errors.New("certificate does not hold an Ed25519 key")
	}
	return key, nil
}
