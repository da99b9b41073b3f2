package main

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/membership"
	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/authoritytest"
)

// issueMemberAt runs issue-member with its clock at now, while the authority's directory is locked for lockDuration.
func issueMemberAt(t *testing.T, directory string, now time.Time, lockDuration time.Duration) (certificate identity.Certificate, err error) {
	var output bytes.Buffer
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(now))
		lock, lockErr := textfile.LockDirectory(directory)
		require.NoError(t, lockErr)
		time.AfterFunc(lockDuration, func() { _ = lock.Close() })
		root := newRootCommand()
		root.SetOut(&output)
		root.SetErr(io.Discard)
		root.SetArgs([]string{"authority", "--dir", directory, "issue-member", "../../test/operations/testdata/v1/member.request"})
		err = root.Execute()
		time.Sleep(2 * lockDuration)
	})
	if err != nil {
		require.Empty(t, output.String())
		return certificate, err
	}
	return membership.ParseCertificate(output.Bytes())
}

func TestRevocationOutlastsAMembershipFromAClockAhead(t *testing.T) {
	network := authoritytest.Generate(t)
	certificate, err := issueMemberAt(t, network.GetAuthorityPath(), time.Now().AddDate(2, 0, 0), time.Second)
	require.NoError(t, err)
	id := certificate.GetID()
	authoritytest.Publish(t, network, func(signer *authority.Authority, _ *authority.Publication) error { return signer.RevokeMembers(id) })
	listRevokedAt := func(now time.Time) [][32]byte {
		for range 2 { // One publication drops no entry.
			authoritytest.Publish(t, network, func(_ *authority.Authority, publication *authority.Publication) error {
				publication.Now = now
				return nil
			})
		}
		signer, err := network.ReadAuthority()
		require.NoError(t, err)
		return signer.GetNetwork().RevokedMembers
	}
	lastDay := certificate.GetExpiry().Add(timing.RevocationMargin)
	require.Contains(t, listRevokedAt(lastDay), id.Hash())
	require.Empty(t, listRevokedAt(lastDay.AddDate(0, 0, 2)))
}

func TestIssueMemberNeedsTheLockOnlyForAnUnrecordedExpiry(t *testing.T) {
	directory := authoritytest.Generate(t).GetAuthorityPath()
	_, err := issueMemberAt(t, directory, time.Now(), time.Hour)
	require.NoError(t, err)
	_, err = issueMemberAt(t, directory, time.Now().AddDate(2, 0, 0), time.Hour)
	require.ErrorIs(t, err, textfile.ErrLocked)
}
