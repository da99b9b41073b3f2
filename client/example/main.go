// Command example places or answers one call with the SDK.
//
//	go run ./client/example PROFILE_DIRECTORY            # waits for a call and answers it
//	go run ./client/example PROFILE_DIRECTORY ADDRESS    # calls ADDRESS, then hangs up
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"

	"github.com/vanterra/mist/client"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := runPhone(ctx, os.Args[1:])
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runPhone(ctx context.Context, arguments []string) error {
	if len(arguments) != 1 && len(arguments) != 2 {
		return errors.New("usage: example PROFILE_DIRECTORY [ADDRESS]")
	}
	profile, err := client.OpenProfile(arguments[0])
	if err != nil {
		return err
	}
	phone, err := client.Start(profile, client.Options{})
	if err != nil {
		return err
	}
	defer phone.Close()
	if err := phone.Login(ctx); err != nil {
		return err
	}
	fmt.Println("online as", profile.GetAddress())
	if len(arguments) == 1 {
		return answerCall(ctx, phone)
	}
	return placeCall(ctx, phone, arguments[1])
}

func placeCall(ctx context.Context, phone *client.Phone, address string) error {
	callee, err := client.ParseAddress(address)
	if err != nil {
		return err
	}
	call, err := phone.Dial(ctx, callee, []byte("the caller's description"), client.DialOptions{})
	if err != nil {
		return err
	}
	result, err := call.WaitOutcome(ctx)
	if err != nil {
		return err
	}
	if result.Outcome != client.OutcomeConnected {
		return fmt.Errorf("call failed: %s (%s)", result.Outcome, result.Reason)
	}
	// An application would start its media here. %q keeps the peer's bytes from acting on the terminal.
	fmt.Printf("connected, with %q\n", call.GetPeerDescription())
	return call.HangUp(ctx)
}

func answerCall(ctx context.Context, phone *client.Phone) error {
	var call *client.Call
	select {
	case call = <-phone.Incoming():
	case <-ctx.Done():
		return ctx.Err()
	}
	fmt.Printf("call from %q, with %q\n", call.GetPeer().DisplayName, call.GetPeerDescription())
	if err := call.Answer(ctx, []byte("the callee's description")); err != nil {
		return err
	}
	select {
	case <-call.Done():
		fmt.Println("ended:", call.GetEndReason())
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
