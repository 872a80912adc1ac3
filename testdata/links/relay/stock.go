//nolint:revive // the names are those that protobuf generates
package main

import (
	"context"
	"errors"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// An order is laid out like a message of protobuf's opaque API.
type order struct {
	xxx_hidden_Job        string `protobuf:"bytes,1,opt,name=job"`
	xxx_hidden_Next       *order `protobuf:"bytes,2,opt,name=next"`
	XXX_lazyUnmarshalInfo *[]byte
	XXX_presence          [1]uint32
}

func (o *order) ProtoReflect() protoreflect.Message {
	return wrapperspb.String(o.xxx_hidden_Job).ProtoReflect()
}

// A stock is a gRPC service whose error is made before any request.
type stock struct{}

var errSoldOut = errors.New("sold out")

func (*stock) Take() error { return errSoldOut }

var stockService = grpc.ServiceDesc{ServiceName: "Stock", HandlerType: (*any)(nil), Methods: []grpc.MethodDesc{{MethodName: "Take", Handler: _Stock_Take_Handler}}}

func _Stock_Take_Handler(service any, _ context.Context, _ func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
	return nil, service.(*stock).Take()
}

func viaStock(ctx context.Context, to, job string) error {
	conn := must(grpc.NewClient(addressOf(to, "grpc"), grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer conn.Close()
	return conn.Invoke(ctx, "/Stock/Take", &order{xxx_hidden_Job: job, xxx_hidden_Next: nil, XXX_lazyUnmarshalInfo: new([]byte)}, new(order))
}
