// Package dnstest has resolvers that need no network.
package dnstest

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"sync/atomic"

	"golang.org/x/net/dns/dnsmessage"

	"github.com/vanterra/mist/internal/protocol/nat64"
)

// NewDNS64 returns a resolver whose server is in memory, and counts its queries.
func NewDNS64(prefix netip.Prefix, queryCount *atomic.Int32) *net.Resolver {
	serve := func(stream net.Conn) {
		defer stream.Close()
		var size uint16
		var message dnsmessage.Message
		_ = binary.Read(stream, binary.BigEndian, &size)
		if query, _ := io.ReadAll(io.LimitReader(stream, int64(size))); message.Unpack(query) != nil {
			return
		}
		message.Response, message.RecursionAvailable = true, true
		if question := message.Questions[0]; question.Name.String() == "ipv4only.arpa." && question.Type == dnsmessage.TypeAAAA {
			message.Answers = []dnsmessage.Resource{{
				Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class},
				Body:   &dnsmessage.AAAAResource{AAAA: nat64.EmbedAddress(prefix, netip.MustParseAddrPort("192.0.0.170:0")).Addr().As16()},
			}}
		}
		reply, _ := message.Pack()
		_, _ = stream.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(reply))), reply...))
	}
	return &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		queryCount.Add(1)
		client, server := net.Pipe()
		go serve(server)
		return client, nil
	}}
}
