package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/alecthomas/kong"

	"pollen.example/pollen"
)

type accountCommand struct {
	Create       accountCreateCommand `cmd:"" help:"Create the account of the root key in --key, and print its id."`
	AddDevice    addDeviceCommand     `cmd:"" help:"Let a device write with \"pollen put --account\", and print all devices."`
	RevokeDevice revokeDeviceCommand  `cmd:"" help:"Revoke a device and its records, and print the other devices."`
	Devices      listDevicesCommand   `cmd:"" help:"Print the devices of an account."`
	List         listRecordsCommand   `cmd:"" help:"Print one line for each name of an account."`
	Delete       accountDeleteCommand `cmd:"" help:"Delete the account of the root key and all its names, permanently."`
}

// accountFlag is that of the commands that write a named record.
type accountFlag struct {
	Account *pollen.Owner `help:"Write in this account, with --key as one of its devices." placeholder:"ID"`
}

func (f accountFlag) addAccount(options ...pollen.WriteOption) []pollen.WriteOption {
	if f.Account == nil {
		return options
	}
	return append(options, pollen.InAccount(*f.Account))
}

func describeDevices(account *pollen.Account, err error) (result, error) {
	if err != nil {
		return result{}, err
	}
	var text strings.Builder
	for _, device := range account.Devices {
		fmt.Fprintln(&text, device)
	}
	return result{account, text.String()}, nil
}

type accountCreateCommand struct {
	signingFlags

	Devices []pollen.Owner `arg:"" optional:"" name:"device" help:"The owner id of a device's key."`
}

func (c *accountCreateCommand) Run(ctx context.Context) error {
	return c.printSignedCall(ctx, func(ctx context.Context, client *pollen.Client, root *pollen.Key) (result, error) {
		created, err := client.CreateAccount(ctx, root, c.Devices...)
		return result{created, fmt.Sprintln(root.Account())}, err
	})
}

type addDeviceCommand struct {
	signingFlags

	Device pollen.Owner `arg:"" help:"The owner id of the device's key."`
}

func (c *addDeviceCommand) Run(ctx context.Context) error {
	return c.printSignedCall(ctx, func(ctx context.Context, client *pollen.Client, root *pollen.Key) (result, error) {
		return describeDevices(client.AddDevice(ctx, root, c.Device))
	})
}

type revokeDeviceCommand addDeviceCommand

func (c *revokeDeviceCommand) Run(ctx context.Context) error {
	return c.printSignedCall(ctx, func(ctx context.Context, client *pollen.Client, root *pollen.Key) (result, error) {
		return describeDevices(client.RevokeDevice(ctx, root, c.Device))
	})
}

type listDevicesCommand struct {
	clientFlags

	Account pollen.Owner `arg:"" help:"The id of the account."`
}

func (c *listDevicesCommand) Run(ctx context.Context) error {
	return c.useClient(ctx, func(ctx context.Context, client *pollen.Client) error {
		output, err := describeDevices(client.GetAccount(ctx, c.Account))
		if err != nil {
			return err
		}
		return c.printResult(output.value, output.text)
	})
}

type listRecordsCommand listDevicesCommand

func (c *listRecordsCommand) Run(ctx context.Context, command *kong.Context) error {
	return c.printBatch(ctx, command, func(ctx context.Context, client *pollen.Client) ([]pollen.Result, error) {
		return client.ListRecords(ctx, c.Account)
	})
}

type accountDeleteCommand struct {
	signingFlags

	Yes bool `help:"Confirm that the account can never be used again." env:"-"`
}

func (c *accountDeleteCommand) Run(ctx context.Context) error {
	if !c.Yes {
		return &commandError{errors.New("the deletion of an account cannot be undone"), exitUsage, "confirm it with --yes"}
	}
	return c.printSignedCall(ctx, func(ctx context.Context, client *pollen.Client, root *pollen.Key) (result, error) {
		return emptyResult, client.DeleteAccount(ctx, root)
	})
}
