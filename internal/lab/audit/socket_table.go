package audit

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// socketRecord is what the kernel shows of one TCP socket, also of one that its process has closed.
type socketRecord struct {
	local, peer                 netip.AddrPort
	sendQueueSize, receivedSize uint64
}

// The layouts of linux/inet_diag.h.
type (
	socketID struct {
		LocalPort, PeerPort [2]byte
		Local, Peer         [16]byte
		_                   [3]uint32
	}
	socketRequest struct {
		Header                          unix.NlMsghdr
		Family, Protocol, Extensions, _ uint8
		States                          uint32
		_                               socketID
	}
	socketMessage struct {
		Family        uint8
		_             [3]uint8
		ID            socketID
		_             [2]uint32
		SendQueueSize uint32
		_             [2]uint32
	}
)

// attributeTCPInfo is INET_DIAG_INFO.
const attributeTCPInfo = 2

// readSocketTable returns the TCP connections of family in this network namespace, as `ss -ti` does.
func readSocketTable(family uint8) (records []socketRecord, err error) {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return nil, os.NewSyscallError("socket", err)
	}
	defer unix.Close(descriptor)
	request := socketRequest{
		Family: family, Protocol: unix.IPPROTO_TCP, Extensions: 1 << (attributeTCPInfo - 1),
		States: ^uint32(1<<unix.BPF_TCP_LISTEN | 1<<unix.BPF_TCP_TIME_WAIT),
	}
	request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST | unix.NLM_F_DUMP}
	encoded, _ := binary.Append(nil, binary.NativeEndian, request) // The type has a fixed size.
	if _, err := unix.Write(descriptor, encoded); err != nil {
		return nil, os.NewSyscallError("write", err)
	}
	for buffer := make([]byte, 1<<16); ; {
		size, err := unix.Read(descriptor, buffer)
		if err != nil {
			return nil, os.NewSyscallError("read", err)
		}
		messages, err := syscall.ParseNetlinkMessage(buffer[:size])
		if err != nil {
			return nil, err
		}
		for _, message := range messages {
			if message.Header.Type == unix.NLMSG_DONE {
				return records, nil
			}
			record, err := parseSocketRecord(message.Data)
			if err != nil || message.Header.Type == unix.NLMSG_ERROR {
				return nil, fmt.Errorf("sock_diag replied with %d bytes of type %d", len(message.Data), message.Header.Type)
			}
			records = append(records, record)
		}
	}
}

func parseSocketRecord(data []byte) (socketRecord, error) {
	var message socketMessage
	size, err := binary.Decode(data, binary.NativeEndian, &message)
	parseAddress := func(address [16]byte, port [2]byte) netip.AddrPort {
		if message.Family == unix.AF_INET {
			return netip.AddrPortFrom(netip.AddrFrom4([4]byte(address[:])), binary.BigEndian.Uint16(port[:]))
		}
		return netip.AddrPortFrom(netip.AddrFrom16(address).Unmap(), binary.BigEndian.Uint16(port[:]))
	}
	record := socketRecord{
		local: parseAddress(message.ID.Local, message.ID.LocalPort), peer: parseAddress(message.ID.Peer, message.ID.PeerPort),
		sendQueueSize: uint64(message.SendQueueSize),
	}
	for attributes := data[size:]; len(attributes) >= unix.SizeofRtAttr; {
		length := min(max(int(binary.NativeEndian.Uint16(attributes)), unix.SizeofRtAttr), len(attributes))
		const offset = unix.SizeofRtAttr + int(unsafe.Offsetof(unix.TCPInfo{}.Bytes_received))
		if binary.NativeEndian.Uint16(attributes[2:]) == attributeTCPInfo && length >= offset+8 {
			record.receivedSize = binary.NativeEndian.Uint64(attributes[offset:])
		}
		attributes = attributes[min((length+unix.RTA_ALIGNTO-1)&^(unix.RTA_ALIGNTO-1), len(attributes)):]
	}
	return record, err
}
