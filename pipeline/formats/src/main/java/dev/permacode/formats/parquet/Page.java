package dev.permacode.formats.parquet;

import java.util.Arrays;
import java.util.zip.CRC32;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;

/**
 * A page that is ready to be written.
 *
 * @param stored the content, which its encoder overwrites with the next page's
 * @param expandedBytes what they would take without compression
 */
record Page(byte[] header, Slice stored, int expandedBytes, Page.Summary summary) {
  static final int MOST_ROWS = 1 << 15;

  /**
   * What the footer says of some rows.
   *
   * @param least the least code; above {@code greatest} if there are none
   * @param text whether every value is UTF-8
   */
  record Summary(long rows, long nulls, long least, long greatest, boolean text) {
    static final Summary NO_ROWS = ofValues(0, 0, true);

    static Summary ofValues(long rows, long nulls, boolean text) {
      return new Summary(rows, nulls, Long.MAX_VALUE, Long.MIN_VALUE, text);
    }

    Summary plus(Summary other) {
      return new Summary(
          rows + other.rows,
          nulls + other.nulls,
          Math.min(least, other.least),
          Math.max(greatest, other.greatest),
          text && other.text);
    }
  }

  static Page of(Slice stored, int contentBytes, Summary summary) {
    return of(stored, contentBytes, summary, Encoding.PLAIN);
  }

  static Page ofDictionary(Slice stored, int contentBytes, int entries) {
    byte[] header =
        Thrift.write(
            new PageHeader(PageType.DICTIONARY_PAGE, contentBytes, stored.remaining())
                .setCrc(checksum(stored))
                .setDictionary_page_header(new DictionaryPageHeader(entries, Encoding.PLAIN)));
    return new Page(header, stored, header.length + contentBytes, Summary.NO_ROWS);
  }

  static Page of(Slice stored, int contentBytes, Summary summary, Encoding encoding) {
    byte[] header =
        Thrift.write(
            new PageHeader(PageType.DATA_PAGE, contentBytes, stored.remaining())
                .setCrc(checksum(stored))
                .setData_page_header(
                    new DataPageHeader(
                        (int) summary.rows(), encoding, Encoding.RLE, Encoding.RLE)));
    return new Page(header, stored, header.length + contentBytes, summary);
  }

  /** A copy that can be kept. */
  Page detached() {
    int start = stored.position();
    byte[] copy = Arrays.copyOfRange(stored.bytes(), start, start + stored.remaining());
    return new Page(header, new Slice(copy, 0, copy.length), expandedBytes, summary);
  }

  static int checksum(Slice stored) {
    CRC32 crc = new CRC32();
    crc.update(stored.bytes(), stored.position(), stored.remaining());
    return (int) crc.getValue();
  }
}
