/**
 * How a column that is worked out in batches becomes part of Spark's own plan. Nothing here knows
 * of dictionaries. It is public only because Spark copies plans by reflection: start at {@link
 * dev.permacode.spark.plan.DataFrames}.
 */
package dev.permacode.spark.plan;
