package topology

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/codectest"
)

func signDirectory(tb testing.TB, signer Signer, directory *Directory, previous *DirectoryCache) *DirectoryCache {
	tb.Helper()
	var signed []byte
	if previous != nil {
		signed = previous.GetSigned()
	}
	cache, err := signer.SignDirectory(directory, signed)
	require.NoError(tb, err)
	return cache
}

func newPortal(id RouterID) PortalEntry {
	address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, byte(id >> 8), byte(id)}), 7400)
	return PortalEntry{ID: id, Addresses: []netip.AddrPort{address}, WebSocketURL: fmt.Sprintf("wss://portal-%d.example/", id), PublicKey: [32]byte{byte(id), 1}}
}

// publisher signs consecutive versions of a directory.
type publisher struct {
	tb        testing.TB
	signer    Signer
	directory *Directory
	latest    *DirectoryCache
	lastID    RouterID
}

func newPublisher(tb testing.TB, regionCount, portalsPerRegion int) *publisher {
	p := &publisher{tb: tb, signer: NewSigner(newKey(1))}
	p.directory = newDirectory(p.signer)
	p.directory.Version, p.directory.Regions = 0, nil
	for index := range regionCount {
		p.directory.Regions = append(p.directory.Regions, Region{ID: GroupID(index + 1), Name: fmt.Sprint("region-", index+1)})
		for range portalsPerRegion {
			p.addPortal(index)
		}
	}
	p.publish()
	return p
}

func (p *publisher) addPortal(regionIndex int) RouterID {
	p.lastID++
	p.directory.Regions[regionIndex].Portals = append(p.directory.Regions[regionIndex].Portals, newPortal(p.lastID))
	return p.lastID
}

func (p *publisher) publish() *DirectoryCache {
	p.directory.Version++
	p.latest = signDirectory(p.tb, p.signer, p.directory, p.latest)
	return p.latest
}

func (p *publisher) getDifference() []byte {
	signed := p.latest.GetSigned()
	return signed[:GetDifferenceSize(signed, len(signed))]
}

// update returns what the holder of cache reads of the latest version, with a difference if that suffices.
func (p *publisher) update(cache *DirectoryCache) *DirectoryCache {
	next, err := cache.Update(p.getDifference(), p.directory.Authorities)
	if err != nil {
		require.ErrorIs(p.tb, err, ErrIncompleteDirectory)
		next, err = cache.Update(p.latest.GetSigned(), p.directory.Authorities)
	}
	require.NoError(p.tb, err)
	stored, err := ParseDirectoryCache(next.Encode(), p.directory.Authorities)
	require.NoError(p.tb, err)
	require.Equal(p.tb, next.Directory, stored.Directory)
	return stored
}

func withKey(tb testing.TB, cache *DirectoryCache, key DirectoryKey) *DirectoryCache {
	next, err := cache.WithKey(key)
	require.NoError(tb, err)
	return next
}

func listPortalIDs(regions []Region) (ids []RouterID) {
	for _, region := range regions {
		for _, portal := range region.Portals {
			ids = append(ids, portal.ID)
		}
	}
	return ids
}

func TestSignedDirectoryShowsNoAddressWithoutItsKey(t *testing.T) {
	p := newPublisher(t, 2, 2)
	require.Equal(t, p.directory.Regions, p.latest.Directory.Regions)
	for _, secret := range [][]byte{{198, 51, 0}, []byte("example"), p.latest.Directory.MemberPass[:], p.latest.Directory.Key[2:]} {
		require.False(t, bytes.Contains(p.latest.GetSigned(), secret), "%q", secret)
	}
	outsider := p.update(nil)
	require.False(t, outsider.HasCleartext())
	require.Equal(t, []Region{{ID: 1, Name: "region-1", EncryptedCount: 2}, {ID: 2, Name: "region-2", EncryptedCount: 2}}, outsider.Directory.Regions)
	require.Equal(t, p.directory.Lighthouses, outsider.Directory.Lighthouses)
	require.Zero(t, outsider.Directory.MemberPass)
	require.Equal(t, p.latest.Directory, withKey(t, outsider, p.latest.Directory.Key).Directory)
}

func TestKeyDecryptsEarlierVersionsAndNoLaterOne(t *testing.T) {
	for _, firstVersion := range []uint64{1, keyChainLength - 1, keyChainLength, 5*keyChainLength + 7} {
		p := newPublisher(t, 1, 1)
		p.directory.Version, p.latest = firstVersion-1, nil
		first := p.publish()
		p.addPortal(0)
		second := p.publish()

		formerMember := p.update(first)
		require.Equal(t, []RouterID{1}, listPortalIDs(formerMember.Directory.Regions), "version %d", firstVersion)
		require.True(t, formerMember.Directory.NeedsKey)
		require.Equal(t, second.Directory, withKey(t, formerMember, second.Directory.Key).Directory)

		keyless, err := ParseDirectoryCache(first.GetSigned(), p.directory.Authorities)
		require.NoError(t, err)
		isSameChain := firstVersion/keyChainLength == (firstVersion+1)/keyChainLength
		require.Equal(t, isSameChain, !withKey(t, keyless, second.Directory.Key).Directory.NeedsKey, "version %d", firstVersion)
	}
}

func TestDirectoryVector(t *testing.T) {
	signer := NewSigner(newKey(1))
	cache := signDirectory(t, signer, newDirectory(signer), nil)
	codectest.RequireVector(t, "Directory key", cache.Directory.Key[:])
	codectest.RequireVector(t, "Signed directory", cache.GetSigned())
}

func TestUnchangedDirectoryKeepsItsVersionAndKey(t *testing.T) {
	p := newPublisher(t, 2, 2)
	require.Equal(t, p.latest.Encode(), p.publish().Encode())
}

func TestHolderWithoutTheNewKeyDropsRemovedAndRevokedPortals(t *testing.T) {
	p := newPublisher(t, 1, 4)
	first, portals := p.latest, p.directory.Regions[0].Portals
	portals[1].PublicKey[31], portals[2].WebSocketURL = 1, "wss://moved.example/"
	p.directory.Regions[0].Portals = portals[1:]
	p.publish()
	require.Equal(t, []PortalEntry{newPortal(3), newPortal(4)}, p.update(first).Directory.Regions[0].Portals)
}

func TestWrongKeyLosesNoPortal(t *testing.T) {
	p := newPublisher(t, 2, 2)
	for _, key := range []DirectoryKey{{}, {0, 1, 2}, {0xff, 0xff}} {
		directory := p.update(withKey(t, p.latest, key)).Directory
		require.Equal(t, p.directory.Regions, directory.Regions)
		require.Equal(t, p.latest.Directory.MemberPass, directory.MemberPass)
		require.False(t, directory.NeedsKey)
	}
}

func TestCleartextDirectoryKeepsItsPortalsUntilTheFirstKey(t *testing.T) {
	p := newPublisher(t, 2, 2)
	signed, err := p.signer.signDocument(directoryLabel, p.directory)
	require.NoError(t, err)
	cache, err := ParseDirectoryCache(signed, p.directory.Authorities)
	require.NoError(t, err)
	require.Equal(t, p.directory, cache.Directory)
	cache = p.update(cache)
	require.True(t, cache.Directory.NeedsKey)
	require.Equal(t, []RouterID{1, 2, 3, 4}, listPortalIDs(cache.Directory.Regions))
}

func TestPortalCannotAddAnEntryToTheCache(t *testing.T) {
	p := newPublisher(t, 1, 1)
	_, err := p.latest.Update(withKey(t, p.latest, DirectoryKey{}).Encode(), p.directory.Authorities)
	require.Error(t, err)
}

// All holders fetch the same bytes, whichever of the recent versions they have.
func TestOneDifferenceUpdatesEveryRecentVersion(t *testing.T) {
	p, random := newPublisher(t, 10, 25), rand.New(rand.NewPCG(1, 2))
	history := []*DirectoryCache{p.latest}
	for range maxDifferenceVersions + 8 {
		regionIndex := random.IntN(len(p.directory.Regions))
		switch region := &p.directory.Regions[regionIndex]; random.IntN(4) {
		case 0:
			region.Portals = slices.Delete(region.Portals, 3, 4)
			p.addPortal(regionIndex)
		case 1:
			region.Portals[random.IntN(10)].WebSocketURL += "moved/"
		default:
			p.addPortal(regionIndex)
		}
		history = append(history, p.publish())
	}
	require.Less(t, len(p.getDifference()), 4<<10)
	for index, cache := range history {
		next, err := cache.Update(p.getDifference(), p.directory.Authorities)
		if index == 0 {
			require.ErrorIs(t, err, ErrIncompleteDirectory)
		} else if len(history)-1-index <= maxDifferenceVersions {
			require.NoError(t, err, "version %d", cache.Directory.Version)
			require.Equal(t, p.latest.GetSigned(), next.GetSigned())
		}
		require.Equal(t, p.directory.Regions, withKey(t, p.update(cache), p.latest.Directory.Key).Directory.Regions)
	}
}

func TestDefaultBootstrapListsAReplacementInAnyRegion(t *testing.T) {
	p := newPublisher(t, 12, 3)
	require.Equal(t, []RouterID{1, 3, 10, 12, 19, 21, 28, 30}, p.latest.SelectBootstrapPortals())
	added := p.addPortal(1)
	p.publish()
	p.directory.Regions[0].Portals[1].WebSocketURL = "wss://moved.example/"
	p.publish()
	p.directory.Spines[0].Generation++
	require.Equal(t, []RouterID{1, 2, 4, added, 10, 12, 19, 21, 28, 30}, p.publish().SelectBootstrapPortals())
}

func TestBootstrapAddsOnlyPortalsThatMayStillBeListed(t *testing.T) {
	p := newPublisher(t, 1, 2)
	first := p.latest
	p.addPortal(0)
	p.directory.Regions[0].Portals = p.directory.Regions[0].Portals[1:]
	second := p.publish()
	oldFile, newFile := first.Directory.NewBootstrap([]RouterID{1}), second.Directory.NewBootstrap([]RouterID{3})
	for name, test := range map[string]struct {
		cache     *DirectoryCache
		bootstrap *Bootstrap
		expected  []RouterID
	}{
		"file is newer":                  {first, newFile, []RouterID{1, 2, 3}},
		"portal is listed but encrypted": {p.update(first), newFile, []RouterID{2, 3}},
		"portal was removed":             {second, oldFile, []RouterID{2, 3}},
		"holder has no key":              {p.update(nil), oldFile, []RouterID{1}},
	} {
		require.Equal(t, test.expected, listPortalIDs(test.cache.MergeBootstrap(test.bootstrap).Regions), name)
	}
}

// A phone that has slept through the replacement of the authority's key gets the new one with a bootstrap file.
func TestNewerOfBootstrapAndDirectoryNamesTheAuthorities(t *testing.T) {
	p := newPublisher(t, 1, 2)
	first := p.latest
	p.directory.Authorities = append(slices.Clone(p.directory.Authorities), make([]byte, ed25519.PublicKeySize))
	second := p.publish()
	require.Len(t, first.MergeBootstrap(second.Directory.NewBootstrap(nil)).Authorities, 2)
	require.Len(t, second.MergeBootstrap(first.Directory.NewBootstrap(nil)).Authorities, 2)
}

// FuzzDirectory passes its input as a directory, as a cache, and as the contents of validly signed records.
func FuzzDirectory(f *testing.F) {
	p := newPublisher(f, 2, 2)
	f.Add(p.latest.GetSigned())
	f.Add(withKey(f, p.latest, DirectoryKey{}).Encode())
	for _, record := range p.latest.known {
		f.Add(record.Contents)
	}
	encodedIndex, err := cbor.Marshal(p.latest.signed.index)
	require.NoError(f, err)
	f.Add(encodedIndex)
	f.Fuzz(func(t *testing.T, input []byte) {
		require.LessOrEqual(t, GetDifferenceSize(input, len(input)), len(input))
		if cache, err := p.latest.Update(input, p.directory.Authorities); err == nil {
			require.Equal(t, p.directory.Regions, cache.Directory.Regions)
		}
		if cache, err := ParseDirectoryCache(input, p.directory.Authorities); err == nil {
			cache.MergeBootstrap(cache.Directory.NewBootstrap(cache.SelectBootstrapPortals()))
		}
		for index := range p.latest.known {
			cache := withKey(t, p.latest, DirectoryKey{})
			cache.signed, cache.stored.Retained = &signedDirectory{index: p.latest.signed.index, records: slices.Clone(p.latest.signed.records)}, slices.Clone(p.latest.known)
			cache.signed.records[index].Contents, cache.stored.Retained[index].Contents = input, input
			if cache.decrypt() == nil {
				require.Len(t, cache.Directory.Slots, SlotCount)
			}
		}
	})
}
