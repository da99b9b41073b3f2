package topology

import (
	"bytes"
	"crypto/ed25519"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"
)

func newKey(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
}

func listPublicKeys(signers ...Signer) (keys []ed25519.PublicKey) {
	for _, signer := range signers {
		keys = append(keys, signer.GetPublicKey())
	}
	return keys
}

func newDirectory(signer Signer) *Directory {
	portal := PortalEntry{ID: 1, Addresses: []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:7400")}}
	return &Directory{
		Version: 1, Authorities: listPublicKeys(signer), HandleEpoch: time.Hour, Regions: []Region{{ID: 1, Name: "a", Portals: []PortalEntry{portal}}},
		Spines: []GroupKey{{ID: 1}}, Lighthouses: []GroupKey{{ID: 1}}, Slots: NewSlotMap([]GroupID{1}),
	}
}

func TestAuthoritySuccession(t *testing.T) {
	first := NewSigner(newKey(1))
	second := first.Endorse(newKey(2))
	third := second.Endorse(newKey(3))
	outsider := NewSigner(newKey(4))
	forged := outsider.Endorse(newKey(5))
	forged.History[0] = first.History[0]
	directory := newDirectory(third)
	for name, test := range map[string]struct {
		signer, trusted Signer
		expected        error
	}{
		"current key":                    {third, third, nil},
		"reader missed two rotations":    {third, first, nil},
		"retired key":                    {second, third, ErrUntrusted},
		"retired key endorses another":   {second.Endorse(newKey(6)), third, ErrUntrusted},
		"other network":                  {outsider, first, ErrUntrusted},
		"forged endorsement":             {forged, first, ErrUntrusted},
		"history without the last's key": {Signer{newKey(7), third.History}, third, ErrUntrusted},
	} {
		cache, err := test.signer.SignDirectory(directory, nil)
		if err == nil {
			_, err = VerifyDirectory(cache.GetSigned(), listPublicKeys(test.trusted))
		}
		require.Equal(t, test.expected, err, name)
	}
}

func TestChangedOrMislabeledDocumentIsRefused(t *testing.T) {
	signer := NewSigner(newKey(1))
	authorities := listPublicKeys(signer)
	signed := signDirectory(t, signer, newDirectory(signer), nil).GetSigned()
	for index := range signed {
		changed := slices.Clone(signed)
		changed[index] ^= 1
		_, err := VerifyDirectory(changed, authorities)
		require.Error(t, err, "byte %d", index)
	}
	_, err := VerifyView(signed[directoryHeaderSize:len(signDirectory(t, signer, newDirectory(signer), nil).signed.head)], authorities)
	require.ErrorIs(t, err, ErrUntrusted)
}

// FuzzDocuments passes its input both as a document and, validly signed, as the payload of one.
func FuzzDocuments(f *testing.F) {
	signer := NewSigner(newKey(1))
	authorities := listPublicKeys(signer)
	for _, document := range []any{newDirectory(signer), &View{Version: 1, Self: Router{ID: 1, Level: Relay}, Authorities: authorities, HandleEpoch: time.Hour}} {
		signed, err := signer.signDocument(viewLabel, document)
		require.NoError(f, err)
		decoded, err := decodeEnvelope(signed)
		require.NoError(f, err)
		f.Add(signed)
		f.Add(decoded.Payload)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		_, _ = ParseView(input)
		_, _ = ParseBootstrap(input)
		if signed, err := signer.signDocument(viewLabel, cbor.RawMessage(input)); err == nil {
			_, _ = ParseView(signed)
		}
		if signed, err := signer.signDocument(directoryLabel, cbor.RawMessage(input)); err == nil {
			if directory, err := VerifyDirectory(signed, authorities); err == nil {
				require.Len(t, directory.Slots, SlotCount)
				for _, region := range directory.Regions {
					for _, portal := range region.Portals {
						require.NoError(t, directory.NewBootstrap([]RouterID{portal.ID}).validate())
					}
				}
				require.NoError(t, validateAuthorities(directory.Authorities))
			}
		}
	})
}

// addUnknownFields adds a field to value, if it is a map, and to every map inside it.
func addUnknownFields(value any) any {
	switch value := value.(type) {
	case map[any]any:
		for _, field := range value {
			addUnknownFields(field)
		}
		value[uint64(999)] = map[int]string{1: "unknown field"}
	case []any:
		for _, element := range value {
			addUnknownFields(element)
		}
	}
	return value
}

func extendEncoding(t *testing.T, encoded []byte) []byte {
	var generic any
	require.NoError(t, cbor.Unmarshal(encoded, &generic))
	extended, err := cbor.Marshal(addUnknownFields(generic))
	require.NoError(t, err)
	return extended
}

func requireUnknownFieldsSkipped[T any, P document[T]](t *testing.T, signer Signer, label string, expected *T) {
	payload, err := cbor.Marshal(expected)
	require.NoError(t, err)
	signed, err := signer.signDocument(label, cbor.RawMessage(extendEncoding(t, payload)))
	require.NoError(t, err)
	actual, err := verifyDocument[T, P](label, extendEncoding(t, signed), listPublicKeys(signer))
	require.NoError(t, err, label)
	require.Equal(t, expected, actual, label)
	_, err = verifyDocument[T, P](label, bytes.Replace(signed, []byte("unknown"), []byte("altered"), 1), listPublicKeys(signer))
	require.ErrorIs(t, err, ErrUntrusted, label)
}

func TestUnknownFieldsAreSignedAndSkipped(t *testing.T) {
	signer := NewSigner(newKey(1))
	directory := newDirectory(signer)
	directory.TURNServers, directory.Push, directory.Issuer = []TURNServer{{URLs: []string{"turn:192.0.2.1"}}}, new(PushDirectory), new(IssuerDirectory)
	requireUnknownFieldsSkipped(t, signer, directoryLabel, directory)
	requireUnknownFieldsSkipped(t, signer, bootstrapLabel, directory.NewBootstrap([]RouterID{1}))
	requireUnknownFieldsSkipped(t, signer, manifestLabel, &Manifest{Version: 1, Blocks: []Block{{Audience: Audience{Level: Relay}, Size: 1}}})
	requireUnknownFieldsSkipped(t, signer, viewLabel, &View{
		Version: 1, Self: Router{ID: 1, Level: Relay}, Neighbors: []Router{{ID: 2, Level: Spine}}, Authorities: directory.Authorities, HandleEpoch: time.Hour, Push: new(PushView),
	})
}
