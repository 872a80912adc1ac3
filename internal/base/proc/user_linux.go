package proc

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// UserOf returns a process's real user and groups, which a set-user-ID program does not change.
func UserOf(pid int) (*User, error) {
	uids, err := Status(pid, "Uid")
	if err != nil {
		return nil, err
	}
	gids, err := Status(pid, "Gid")
	if err != nil {
		return nil, err
	}
	groups, _ := Status(pid, "Groups") // it may have none
	var ids []uint32
	for _, text := range append([]string{uids[0], gids[0]}, groups...) {
		id, err := strconv.ParseUint(text, 10, 32)
		if err != nil {
			return nil, err
		}
		ids = append(ids, uint32(id))
	}
	return &User{UID: ids[0], Groups: ids[1:]}, nil
}

// May reports whether an open file's mode and access control list give the user a right, such as unix.R_OK. A nil user has none.
// The kernel cannot be asked, since that takes CAP_SETUID, which an agent may lack though it can read every file.
func (u *User) May(fd int, right uint32) bool {
	var stat unix.Stat_t
	switch {
	case u == nil || unix.Fstat(fd, &stat) != nil:
		return false
	case u.UID == 0:
		return true
	case u.UID == stat.Uid:
		return stat.Mode>>6&right != 0
	}
	isInMask, isMember, isGranted := stat.Mode>>3&right != 0, false, false
	for _, entry := range accessList(fd, stat.Mode) {
		grants := uint32(entry.Rights)&right != 0 && isInMask
		switch {
		case entry.Tag == aclUser && entry.ID == u.UID:
			return grants
		case entry.Tag == aclOwningGroup && slices.Contains(u.Groups, stat.Gid), entry.Tag == aclGroup && slices.Contains(u.Groups, entry.ID):
			isMember, isGranted = true, isGranted || grants
		}
	}
	return isGranted || !isMember && stat.Mode&right != 0
}

// An aclEntry is the kernel's posix_acl_xattr_entry.
type aclEntry struct {
	Tag, Rights uint16
	ID          uint32
}

const aclUser, aclOwningGroup, aclGroup = 2, 4, 8

// accessList returns a file's access control list, or else the entry for its group that its mode stands for.
func accessList(fd int, mode uint32) []aclEntry {
	const header, largestAttribute = 4, 64 << 10
	data := make([]byte, largestAttribute)
	size, err := unix.Getxattr(fmt.Sprint("/proc/self/fd/", fd), "system.posix_acl_access", data)
	if err != nil || size < header {
		return []aclEntry{{Tag: aclOwningGroup, Rights: uint16(mode >> 3 & 7)}}
	}
	entries := make([]aclEntry, (size-header)/binary.Size(aclEntry{}))
	_, _ = binary.Decode(data[header:], binary.LittleEndian, entries) // they fit
	return entries
}
