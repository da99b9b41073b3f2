package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/protocol/portallink"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestPortalLinkListDropsNoLink(t *testing.T) {
	signer := topology.NewSigner(pki.GenerateKey())
	var expected portalLinkList
	var rows []string
	for _, name := range []string{"a", "b"} {
		link, err := portallink.Sign(signer, &portallink.Contents{
			Set: portallink.DeriveSetID(name), Region: portallink.RegionName{ID: 1, Name: "de"}, Portals: []portallink.Portal{{ID: 1, Host: "www.example.org"}},
		})
		require.NoError(t, err)
		expected, rows = append(expected, link), append(rows, name+"\t"+link.Format())
	}
	for _, separator := range []string{"\n", "\r\n", "\r", "\r\n\r\n# comment\r\n"} {
		links, err := parsePortalLinkList([]byte("\ufeff" + strings.Join(rows, separator)))
		require.NoError(t, err, "%q", separator)
		require.Equal(t, expected, links, "%q", separator)
	}
	_, err := parsePortalLinkList([]byte(strings.Join(rows, " ")))
	require.ErrorContains(t, err, "line 1: it has 2 portal links")
}
