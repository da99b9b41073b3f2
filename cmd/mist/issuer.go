package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/vanterra/mist/internal/app/issuer"
	"github.com/vanterra/mist/internal/app/reachability"
	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/listfile"
	"github.com/vanterra/mist/internal/config/servicefile"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// rosterPrefix starts each line of an exported roster, and states its format version.
const rosterPrefix = "roster1 "

// issuerCommands builds the subcommands of `mist issuer`, which share its flags.
type issuerCommands struct {
	configPath string
	database   issuer.Database
}

func newIssuerCommand() *cobra.Command {
	i := new(issuerCommands)
	command := newParentCommand("issuer", "Invite members and renew their certificates, on an online machine",
		i.newServeCommand(), i.newInviteCommand(), i.newCancelCommand(), i.newExportRosterCommand(), i.newRecoverCommand())
	command.PersistentFlags().StringVar(&i.configPath, "config", servicefile.IssuerName, "the `file` that the authority writes for an [issuer] table")
	command.PersistentFlags().StringVar((*string)(&i.database), "database", "issuer.db", "the `file` of invitations and members")
	return command
}

func (i *issuerCommands) newServeCommand() *cobra.Command {
	var listenAddress, metricsAddress netip.AddrPort
	command := &cobra.Command{Use: "serve", Short: "Answer the requests that lighthouses pass on", Args: cobra.NoArgs}
	command.Flags().TextVar(&listenAddress, "listen", netip.AddrPort{}, "UDP `address` (default: the one in the topology)")
	command.Flags().TextVar(&metricsAddress, "metrics", netip.AddrPort{}, "serve Prometheus metrics at this TCP `address`")
	command.RunE = func(command *cobra.Command, _ []string) error {
		file, err := parseInput(command, i.configPath, servicefile.ParseIssuer)
		if err != nil {
			return err
		}
		isNew, err := i.database.Prepare()
		if err != nil {
			return markFailure(err)
		}
		ignoreTerminalSignals()
		logger := slog.New(slog.NewJSONHandler(openLog(command.ErrOrStderr()), nil))
		if isNew {
			logger.Warn("created an empty database; if the network has had an issuer, stop this one and restore its database", "path", i.database)
		}
		socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(cmp.Or(listenAddress, file.Address)))
		if err != nil {
			return markFailure(fmt.Errorf("%w; select another address with --listen", err))
		}
		service := issuer.New(file, i.database)
		server := issuer.NewServer(service, logger)
		servers, ctx := errgroup.WithContext(command.Context())
		servers.Go(func() error {
			return server.Serve(ctx, reachability.AnswerIssuerPings(socket, service.GetChannelKey(), time.Now, server.HandlePing, server.HandleCheckpoint))
		})
		if metricsAddress.IsValid() {
			servers.Go(func() error { return serveMetrics(ctx, metricsAddress, server.Requests) })
		}
		return markFailure(servers.Wait())
	}
	return command
}

// readInvitees offers defaultHome to each invitee whose row names none.
func readInvitees(command *cobra.Command, arguments []string, path string, file *servicefile.Issuer, defaultHome string) ([]enrollment.Record, error) {
	home, err := file.FindHome(defaultHome)
	if err != nil {
		return nil, fmt.Errorf("--offer-home: %w", err)
	}
	parseInvitee := func(argument string) (enrollment.Record, error) {
		name, note, _ := strings.Cut(argument, "\t")
		record, err := listfile.NewInvitee(name, note)
		record.Home = home
		return record, err
	}
	return parseBatch(command, arguments, path, parseInvitee, func(input io.Reader) (listfile.List[enrollment.Record], error) {
		return listfile.ReadInvitees(input, func(name string) (topology.Home, error) { return file.FindHome(cmp.Or(name, defaultHome)) })
	})
}

func (i *issuerCommands) newInviteCommand() *cobra.Command {
	command := &cobra.Command{Use: "invite {DISPLAY_NAME | --file FILE}", Short: "Print a single-use invitation code for each name", Args: cobra.MaximumNArgs(1)}
	path := command.Flags().String("file", "", "text or CSV `file` with a name in each row, and optionally a note for the roster (- reads standard input)")
	getLifetime := addDaysFlag(command, timing.DefaultInvitationLifetime, timing.MaxInvitationLifetime, "validity period of the codes")
	homeName := command.Flags().String("offer-home", topology.GlobalHomeName, "let the invitees choose the home of this `region`, unless a list's column \"offered home\" names another")
	links := addInvitationLinkFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		lifetime, lifetimeErr := getLifetime()
		file, fileErr := parseInput(command, i.configPath, servicefile.ParseIssuer)
		if err := cmp.Or(lifetimeErr, fileErr); err != nil {
			return err
		}
		records, err := readInvitees(command, arguments, *path, file, *homeName)
		if err != nil {
			return err
		}
		if err := links.prepare(command, file.Authorities); err != nil {
			return err
		}
		codes, err := issuer.New(file, i.database).CreateInvitations(records, time.Now(), time.Now().Add(lifetime))
		if err != nil {
			return markFailure(err)
		}
		return markFailure(links.printInvitations(command, codes, records))
	}
	return command
}

func (i *issuerCommands) newCancelCommand() *cobra.Command {
	var listenAddress netip.AddrPort
	command := &cobra.Command{Use: "cancel {CODE... | --file FILE}", Short: "Invalidate unused invitation codes"}
	command.Flags().TextVar(&listenAddress, "listen", netip.AddrPort{}, "UDP `address` for the lighthouses while the service is stopped (default: the one in the topology)")
	path := command.Flags().String("file", "", "text or CSV `file` with one code in each row, such as the output of invite (- reads standard input)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		codes, err := parseBatch(command, arguments, *path, enrollment.ParseInvitationCode, listfile.ReadCodes)
		if err != nil {
			return err
		}
		if err := i.database.CancelInvitations(codes); err != nil {
			return markFailure(fmt.Errorf("no code was canceled: %w", err))
		}
		if err := i.commitCancellations(command, codes, listenAddress); err != nil {
			return markFailure(err)
		}
		fmt.Fprintf(command.OutOrStdout(), "Canceled codes: %d\n", len(codes))
		return nil
	}
	return command
}

// commitCancellations waits until the lighthouse groups have committed the cancellation of codes. It proposes the rows itself unless
// the service has listenAddress.
func (i *issuerCommands) commitCancellations(command *cobra.Command, codes []enrollment.Code, listenAddress netip.AddrPort) error {
	command.PrintErrln("Waiting for the lighthouses to commit the cancellation")
	ctx, cancel := context.WithCancel(command.Context())
	defer cancel()
	proposer, ctx := errgroup.WithContext(ctx)
	var socket *net.UDPConn
	file, listenErr := parseInput(command, i.configPath, servicefile.ParseIssuer)
	if listenErr == nil {
		socket, listenErr = net.ListenUDP("udp", net.UDPAddrFromAddrPort(cmp.Or(listenAddress, file.Address)))
	}
	if listenErr == nil {
		server := issuer.NewServer(issuer.New(file, i.database), slog.New(slog.DiscardHandler))
		server.IgnoresRequests = true
		proposer.Go(func() error { return server.Serve(ctx, socket) })
	}
	err := i.database.AwaitCancellations(ctx, codes, timing.CancellationTimeout)
	cancel()
	if errors.Is(err, issuer.ErrUncommitted) && listenErr != nil {
		err = fmt.Errorf("%w. If the service is stopped, start it, because this command could not listen: %w", err, listenErr)
	}
	return cmp.Or(proposer.Wait(), err)
}

func (i *issuerCommands) newExportRosterCommand() *cobra.Command {
	return &cobra.Command{
		Use: "export-roster", Short: "Print the encrypted roster, for `mist authority read-roster`", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			entries, recoveryDate, err := i.database.ReadRoster()
			if recoveryDate != "" {
				command.PrintErrf("warning: the database was recovered on %s; members that it had lost are missing until they renew\n", recoveryDate)
			}
			if err == nil && len(entries) == 0 {
				err = errors.New("the roster is empty; it gains a member at each enrollment or renewal while [issuer] has roster = true")
			}
			if err != nil {
				return markFailure(err)
			}
			output := bufio.NewWriter(command.OutOrStdout())
			for _, entry := range entries {
				fmt.Fprintln(output, rosterPrefix+base64.StdEncoding.EncodeToString(entry))
			}
			return markFailure(output.Flush())
		},
	}
}

func (i *issuerCommands) newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "recover", Short: "Accept a restored or lost database, and invalidate all codes", Args: cobra.NoArgs,
		Long: "The issuer refuses a database that is older than its last transaction, copied or lost, because spent and\n" +
			"canceled codes would work again. This command invalidates every code, and creates the database if it is missing.",
	}
	isNewest := command.Flags().Bool("moved", false, "keep the codes: the file is the last one that an issuer used, and that issuer is stopped")
	command.RunE = func(command *cobra.Command, _ []string) error {
		deletedCount, err := i.database.Recover(*isNewest, time.Now())
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "Recovered %s. Invalidated codes, used ones included: %d\n", i.database, deletedCount)
		}
		return markFailure(err)
	}
	return command
}

func (a *authorityCommands) newReadRosterCommand() *cobra.Command {
	return &cobra.Command{
		Use: "read-roster FILE", Short: "Print the address, name and note of each member in the issuer's roster", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			signer, err := authority.Read(a.directory)
			if err != nil {
				return err
			}
			key, output := signer.GetRosterKey(), bufio.NewWriter(command.OutOrStdout())
			err = scanLines(command, arguments[0], func(line string) error {
				var record enrollment.Record
				entry, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(strings.TrimSpace(line), rosterPrefix))
				if err != nil || !record.OpenRosterEntry(key, entry) {
					return errors.New("not an intact entry of this network's roster")
				}
				printRow(output, record.GetAddress().String(), record.DisplayName, record.Note)
				return nil
			})
			return cmp.Or(err, markFailure(output.Flush()))
		},
	}
}
