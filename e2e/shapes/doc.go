// Package shapes tests stacks across services against the truth, for every way
// of making a call, and for every way of building a service.
package shapes
