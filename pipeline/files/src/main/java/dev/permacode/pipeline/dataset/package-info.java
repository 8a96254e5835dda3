/**
 * What the tasks know of the places that rows come from and go to, whether those are folders or
 * tables. A {@link DatasetSource} gives the {@link Inputs} to read. An {@link Outlet} takes an
 * {@link OutputPlan}, and opens the {@link Output} that the files are written to, here or as other
 * processes' {@link Draft}s.
 */
package dev.permacode.pipeline.dataset;
