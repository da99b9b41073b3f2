package issuer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"

	"go.etcd.io/bbolt"
)

// The layout of bbolt's file format 2. bbolt trusts the sizes in its pages, so one damaged bit can make it allocate or
// write gigabytes. Its own Tx.Check trusts them too.
const (
	pageHeaderSize, elementSize, bucketHeaderSize, pageIDSize = 16, 16, 16, 8
	branchPageType, leafPageType, freelistPageType            = 0x01, 0x02, 0x10
	bucketElementFlag                                         = 0x01
	metadataPageCount, metadataFreelistOffset                 = 2, pageHeaderSize + 32
	// extendedCount in a freelist's header means that its first element is the count.
	extendedCount = 0xffff
)

var pageOrder = binary.NativeEndian

// pageChecker verifies that every size and page ID is within bounds, and that no page is used twice.
type pageChecker struct {
	file     io.ReaderAt
	pageSize uint64
	isUsed   []bool
}

// checkPages reads the whole file. It accepts a missing or empty one, which bbolt initializes.
func (d Database) checkPages() error {
	information, err := os.Stat(string(d))
	if err != nil || information.Size() == 0 {
		return nil //nolint:nilerr // Opening the database reports the error.
	}
	return d.useFile(0, &bbolt.Options{ReadOnly: true}, func(file *bbolt.DB, underlying *os.File) error {
		return file.View(func(t *bbolt.Tx) error {
			// A transaction may have extended the file before the lock was granted.
			information, err := underlying.Stat()
			if err != nil {
				return err
			}
			if t.Size() > information.Size() {
				return fmt.Errorf("%w (it has %d of %d bytes)", errDamagedDatabase, information.Size(), t.Size())
			}
			c := pageChecker{file: underlying, pageSize: uint64(file.Info().PageSize)}
			c.isUsed = make([]bool, uint64(t.Size())/c.pageSize)
			if err := errors.Join(c.markPages(0, metadataPageCount), c.checkTree(uint64(t.Cursor().Bucket().Root())), c.checkFreelist(t.ID())); err != nil {
				return fmt.Errorf("%w (%w)", errDamagedDatabase, err)
			}
			return nil
		})
	})
}

func (c *pageChecker) markPages(firstID, count uint64) error {
	for offset := range count {
		id := firstID + offset
		if id >= uint64(len(c.isUsed)) || c.isUsed[id] {
			return fmt.Errorf("page %d is out of range or used twice", id)
		}
		c.isUsed[id] = true
	}
	return nil
}

// readPage returns page id with its overflow pages.
func (c *pageChecker) readPage(id uint64) ([]byte, error) {
	var header [pageHeaderSize]byte
	if _, err := c.file.ReadAt(header[:], int64(id*c.pageSize)); err != nil || pageOrder.Uint64(header[:]) != id {
		return nil, errors.Join(fmt.Errorf("page %d has no valid header", id), err)
	}
	pageCount := 1 + uint64(pageOrder.Uint32(header[12:]))
	if err := c.markPages(id, pageCount); err != nil {
		return nil, err
	}
	page := make([]byte, pageCount*c.pageSize)
	_, err := c.file.ReadAt(page, int64(id*c.pageSize))
	return page, err
}

func (c *pageChecker) checkTree(rootID uint64) error {
	page, err := c.readPage(rootID)
	if err != nil {
		return err
	}
	return c.checkElements(page)
}

// checkElements requires the keys and values to follow the element headers without gaps, as bbolt writes them.
func (c *pageChecker) checkElements(page []byte) error {
	pageType, count := pageOrder.Uint16(page[8:]), uint64(pageOrder.Uint16(page[10:]))
	invalid := fmt.Errorf("page %d has an invalid type or element", pageOrder.Uint64(page))
	dataOffset := pageHeaderSize + count*elementSize
	if pageType != leafPageType && (pageType != branchPageType || count == 0) || dataOffset > uint64(len(page)) {
		return invalid
	}
	for index := range count {
		offset := pageHeaderSize + index*elementSize
		readField := func(fieldIndex uint64) uint64 { return uint64(pageOrder.Uint32(page[offset+4*fieldIndex:])) }
		position, keySize, valueSize := readField(0), readField(1), uint64(0)
		if pageType == leafPageType {
			position, keySize, valueSize = readField(1), readField(2), readField(3)
		}
		if offset+position != dataOffset || keySize == 0 || dataOffset+keySize+valueSize > uint64(len(page)) {
			return invalid
		}
		dataOffset += keySize + valueSize
		var err error
		if pageType == branchPageType {
			err = c.checkTree(pageOrder.Uint64(page[offset+8:]))
		} else if readField(0)&bucketElementFlag != 0 {
			err = c.checkBucket(page[dataOffset-valueSize : dataOffset])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *pageChecker) checkBucket(value []byte) error {
	switch {
	case len(value) >= bucketHeaderSize && pageOrder.Uint64(value) != 0:
		return c.checkTree(pageOrder.Uint64(value))
	case len(value) < bucketHeaderSize+pageHeaderSize:
		return fmt.Errorf("an inline bucket has only %d bytes", len(value))
	}
	return c.checkElements(value[bucketHeaderSize:])
}

func (c *pageChecker) checkFreelist(transactionID int) error {
	var encodedID [pageIDSize]byte
	if _, err := c.file.ReadAt(encodedID[:], int64(transactionID%metadataPageCount)*int64(c.pageSize)+metadataFreelistOffset); err != nil {
		return err
	}
	page, err := c.readPage(pageOrder.Uint64(encodedID[:]))
	if err != nil {
		return err
	}
	count, ids := uint64(pageOrder.Uint16(page[10:])), page[pageHeaderSize:]
	if count == extendedCount {
		count, ids = pageOrder.Uint64(ids), ids[pageIDSize:]
	}
	if pageOrder.Uint16(page[8:]) != freelistPageType || count > uint64(len(ids)/pageIDSize) {
		return fmt.Errorf("the freelist has an invalid type or count %d", count)
	}
	for index := range count {
		if err := c.markPages(pageOrder.Uint64(ids[index*pageIDSize:]), 1); err != nil {
			return err
		}
	}
	return nil
}
