package dev.permacode.iceberg.mirror;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;

/** A row of any of the model's tables, by field ids. */
record ModelRow(Map<Integer, Object> cells) {
  static final int ID = 1;
  static final int USER = 2;
  static final int DAY = 3;
  static final int CAMPAIGN = 4;
  static final int CODE = 1_000_001;
  static final int DECODED = 2_000_001;

  static ModelRow of(Record record) {
    Map<Integer, Object> cells = new HashMap<>();
    record.struct().fields().forEach(at -> cells.put(at.fieldId(), record.getField(at.name())));
    return new ModelRow(cells);
  }

  Record as(Schema schema) {
    Record record = GenericRecord.create(schema);
    schema.columns().forEach(at -> record.setField(at.name(), cells.get(at.fieldId())));
    return record;
  }

  ModelRow with(int id, Object value) {
    Map<Integer, Object> more = new HashMap<>(cells);
    more.put(id, value);
    return new ModelRow(more);
  }

  String user() {
    return (String) cells.get(USER);
  }

  Long code() {
    return (Long) cells.get(CODE);
  }

  long number(int id) {
    return ((Number) cells.get(id)).longValue();
  }

  /** Within a day, rows come in the order of their ids. */
  long time() {
    return number(DAY) * 1_000_000 + number(ID);
  }

  /** The same for a number whether or not its type has been promoted. */
  String text(List<Integer> ids) {
    return ids.stream().map(id -> String.valueOf(cells.get(id))).toList().toString();
  }
}
