package admin

import (
	"context"
	"errors"
	"fmt"
	"net/url"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
)

// Check tries files on the cluster's records, and changes nothing. If the request is for all of
// them, it reads every page, and calls progress with the sum after each.
func (c *Client) Check(ctx context.Context, request model.Check, progress func(model.Checked)) (model.Checked, error) {
	const path = "/v1/admin/catalog/check"
	sum, err := Post[model.Checked](ctx, c, path, request)
	for err == nil && sum.Next != nil {
		progress(sum)
		var page model.Checked
		request.After = *sum.Next
		if page, err = Post[model.Checked](ctx, c, path, request); err == nil && !sum.Add(page) {
			err = errors.New("the catalog changed during the check: run it again")
		}
		sum.Complete, sum.Progress, sum.Next = page.Complete, page.Progress, page.Next
	}
	sum.LimitFailures(request)
	return sum, err
}

// Impact says what amending or rolling back a version touches.
func (c *Client) Impact(ctx context.Context, version uint32) (model.Impact, error) {
	return Get[model.Impact](ctx, c, about("impact", version, ""))
}

// Unrepaired returns all the records that an amendment of a version cannot repair.
func (c *Client) Unrepaired(ctx context.Context, version uint32) (all []model.Unrepaired, _ error) {
	isListed := map[model.Unrepaired]bool{}
	for after := new(string); after != nil; {
		page, err := Get[model.UnrepairedRecords](ctx, c, about("unrepaired", version, *after))
		if err != nil {
			return nil, err
		}
		for _, record := range page.Unrepaired {
			if !isListed[record] {
				all, isListed[record] = append(all, record), true
			}
		}
		after = page.Next
	}
	return all, nil
}

// Review returns a page of the edits that a version's wrong lenses may have misled.
func (c *Client) Review(ctx context.Context, version uint32, after string) (model.Review, error) {
	return Get[model.Review](ctx, c, about("review", version, after))
}

// Census counts the devices on each version.
func (c *Client) Census(ctx context.Context) (model.Census, error) {
	return Get[model.Census](ctx, c, "/v1/admin/devices")
}

// Devices returns a page of the devices on a version.
func (c *Client) Devices(ctx context.Context, version uint32, after string) (model.Devices, error) {
	return Get[model.Devices](ctx, c, about("devices", version, after))
}

// DevicesOf returns the devices of a subject.
func (c *Client) DevicesOf(ctx context.Context, subject string) (model.SubjectDevices, error) {
	return Get[model.SubjectDevices](ctx, c, "/v1/admin/devices/of?subject="+url.QueryEscape(subject))
}

// ForgetDevices deletes what the cluster knows of a subject's devices.
func (c *Client) ForgetDevices(ctx context.Context, subject string) (model.ForgottenDevices, error) {
	return Post[model.ForgottenDevices](ctx, c, "/v1/admin/devices/forget", model.ForgetDevices{Subject: subject})
}

func about(topic string, version uint32, after string) string {
	return fmt.Sprintf("/v1/admin/catalog/%s?version=%d&after=%s", topic, version, url.QueryEscape(after))
}
