package seal

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"os"
	"slices"
	"testing"

	"github.com/cloudflare/circl/hpke"

	"noterelay.example/noterelay/internal/testnet/try"
)

type hexBytes []byte

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}

// The file has appendices A.1.1 and A.1.2 of RFC 9180.
func TestStreamsMatchTheRFCsVectors(t *testing.T) {
	var vectors []struct {
		Info, IkmE, SkRm, PSK, Enc hexBytes
		PSKID                      hexBytes `json:"psk_id"`
		Encryptions                []struct {
			Seq         uint64
			AAD, PT, CT hexBytes
		}
		Exports []struct {
			Context hexBytes `json:"exporter_context"`
			Value   hexBytes `json:"exported_value"`
		}
	}
	try.OK(t, json.Unmarshal(try.Value(os.ReadFile("testdata/rfc9180.json")), &vectors))
	if len(vectors) != 2 {
		t.Fatalf("%d vectors, want one for each mode", len(vectors))
	}
	for _, v := range vectors {
		key, psk := NewStreamKey([32]byte(v.SkRm)), PSK{v.PSKID, v.PSK}
		sender, _ := StreamTo(key.Public(), [32]byte(v.IkmE), v.Info, psk)
		recipient, _ := key.StreamFrom([32]byte(v.Enc), v.Info, psk)
		if sender.Enc != [32]byte(v.Enc) {
			t.Errorf("enc is %x, want %x", sender.Enc, v.Enc)
		}
		for _, e := range v.Encryptions {
			sender.Forward.count, recipient.Forward.count = e.Seq, e.Seq
			if got := sender.Forward.Seal(nil, e.PT, e.AAD); !bytes.Equal(got, e.CT) {
				t.Errorf("message %d is %x, want %x", e.Seq, got, e.CT)
			}
			if got, err := recipient.Forward.Open(e.CT, e.AAD); err != nil || !bytes.Equal(got, e.PT) {
				t.Errorf("message %d opens as %x, %v", e.Seq, got, err)
			}
		}
		for _, e := range v.Exports {
			if got := recipient.Export(string(e.Context)); got != [32]byte(e.Value) {
				t.Errorf("exported %x, want %x", got, e.Value)
			}
		}
	}
}

func TestStreamsWithAPSKMakeTheBytesOfLibraries(t *testing.T) {
	const kem = hpke.KEM_X25519_HKDF_SHA256
	suite := hpke.NewSuite(kem, hpke.KDF_HKDF_SHA256, hpke.AEAD_AES128GCM)
	for size := 1; size < 300; size++ {
		var private, random [32]byte
		var nonce [16]byte
		info, plain, psk := make([]byte, size), make([]byte, size), PSK{make([]byte, size), make([]byte, 32)}
		for _, b := range [][]byte{private[:], random[:], nonce[:], info, plain, psk.ID, psk.Secret} {
			try.Value(rand.Read(b))
		}
		key := NewStreamKey(private)
		sender := try.Value(suite.NewSender(try.Value(kem.Scheme().UnmarshalBinaryPublicKey(new(key.Public())[:])), info))
		enc, sealer, err := sender.SetupPSK(bytes.NewReader(random[:]), psk.Secret, psk.ID)
		try.OK(t, err)
		ours, _ := StreamTo(key.Public(), random, info, psk)
		for range 3 {
			if got, want := ours.Forward.Seal(nil, plain, nil), try.Value(sealer.Seal(plain, nil)); !bytes.Equal(got, want) {
				t.Fatalf("sealed %x, want %x", got, want)
			}
		}

		root := try.Value(hkdf.Extract(sha256.New, sealer.Export([]byte("back"), 16), slices.Concat(enc, nonce[:])))
		aead := try.Value(cipher.NewGCM(try.Value(aes.NewCipher(try.Value(hkdf.Expand(sha256.New, root, "key", 16))))))
		back, base := ours.Back("back", nonce), try.Value(hkdf.Expand(sha256.New, root, "nonce", 12))
		for count := range byte(3) {
			want := aead.Seal(nil, append(slices.Clone(base[:11]), base[11]^count), plain, nil)
			if got := back.Seal(nil, plain, nil); !bytes.Equal(got, want) {
				t.Fatalf("sealed the answer %x, want %x", got, want)
			}
		}
	}
}
